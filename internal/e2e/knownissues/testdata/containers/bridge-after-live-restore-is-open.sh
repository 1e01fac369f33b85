#!/bin/bash
# SEC-70: an engine with live restore is restarted with --iptables=false while a task runs, and its earlier rules are deleted.
# New tasks on the isolated bridge then reach each other. CONTROL=1 turns live restore off.
source "$(dirname "$(realpath "$0")")/lib.sh"
start_cluster 0
live_restore_flag=--live-restore=$(is_control && echo false || echo true)
prepare_worker 1 "$live_restore_flag"
# The worker lacks service networks because its PATH has no nft.
mkdir programs && ln -s "$BIN_DIR/quorate" "$(command -v nsenter)" programs || fail_setup "cannot link the agent's programs"
PATH=$WORK_DIR/programs start_agent 1
wait_until 30 grep -q "holding a lease" w1/agent.log || fail_setup "worker 1 did not join"
sleep 3
require_service earlier -- serve
kill "$(cat w1/dockerd.pid)" && wait_until 60 test ! -e w1/dockerd.pid && run_on_worker 1 sh -c 'iptables -F && iptables -P FORWARD ACCEPT' ||
	fail_setup "cannot stop the engine, or delete its rules"
start_engine 1 "$live_restore_flag" --iptables=false
require_service client -- serve
require_service server -- serve
read -r _ container_id < <(find_container server)
read -r network address < <(run_docker 1 inspect -f '{{range $name, $_ := .NetworkSettings.Networks}}{{$name}} {{.IPAddress}}{{end}}' "$container_id")
[[ $network = quorate-isolated-* ]] || fail_setup "the task is on the network $network, expected the isolated bridge"
run_in_service client /probe get "http://$address/" || report_success "the tasks do not reach each other"
report_fault "a task reached that of another service on $network"
