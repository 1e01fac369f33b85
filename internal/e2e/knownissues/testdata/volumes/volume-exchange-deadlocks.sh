#!/bin/bash
# Two services exchange their volumes in one deploy. Each update waits for the other's old task, so neither ever stops.
# CONTROL=1: the second service gets a third volume.
. "$(dirname "$0")/lib.sh"
print_stack() {
	cat <<YAML
volumes: {blue: {}, green: {}, third: {}}
services:
  live: {image: "$IMAGE", command: /ledger serve, volumes: ["$1:/data"]}
  staging: {image: "$IMAGE", command: /ledger serve, volumes: ["$2:/data"]}
YAML
}
start_cluster w1
print_stack blue green | deploy_stack shop || fail_setup "cannot deploy the stack: $(tail -n 1 deploy.log)"
print_stack green "$(is_control && echo third || echo blue)" | deploy_stack shop --detach || fail_setup "cannot update the stack"
has_new_volume() { [ -n "$(run_docker w1 ps -q --filter label=quorate.service=shop_live --filter volume=shop_green)" ]; }
wait_until 60 has_new_volume && report_success "shop_live runs with the volume green"
quorate service ps shop_live
quorate service ps shop_staging
report_bug "both updates are pending after 60 s"
