#!/bin/bash
# SEC-70: on a worker without service networks whose engine has --iptables=false, tasks of different services reach each other.
# CONTROL=1 lets the engine use iptables.
source "$(dirname "$(realpath "$0")")/lib.sh"
start_cluster 0
prepare_worker 1 "--iptables=$(is_control && echo true || echo false)"
# The worker lacks service networks because its PATH has no nft.
mkdir programs && ln -s "$BIN_DIR/quorate" "$(command -v nsenter)" programs || fail_setup "cannot link the agent's programs"
PATH=$WORK_DIR/programs start_agent 1
wait_until 30 grep -q "holding a lease" w1/agent.log || fail_setup "worker 1 did not join"
sleep 3
quorate node ls
require_service client -- serve
require_service server -- serve
read -r _ container_id < <(find_container server)
read -r network address < <(run_docker 1 inspect -f '{{range $name, $_ := .NetworkSettings.Networks}}{{$name}} {{.IPAddress}}{{end}}' "$container_id")
[[ $network = quorate-isolated-* ]] || fail_setup "the task is on the network $network, expected the isolated bridge"
run_in_service client /probe get "http://$address/" || report_success "the tasks do not reach each other"
report_fault "a task reached that of another service on $network"
