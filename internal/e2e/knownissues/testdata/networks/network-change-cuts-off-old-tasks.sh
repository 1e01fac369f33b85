#!/bin/bash
# NET-6: A deploy that renames a stack's network moves all names to the new network at once, while the running tasks
# are still on the old one. Until a task is replaced it resolves no service. If the update fails, that lasts.
# CONTROL=1 deploys the same updates and keeps the network's name.
. "$(dirname "$0")/lib.sh"
start_cluster 1
format_stack() { # NETWORK REVISION IMAGE
	cat <<YAML
services:
  front:
    image: "$3"
    command: /probe serve
    environment: {NAME: front-$2}
    networks: [$1]
    x-quorate: {health_tcp_port: 80}
    deploy: {replicas: 2, update_config: {order: start-first, delay: 3s, monitor: 1s}}
  back:
    image: "$3"
    command: /probe serve
    environment: {NAME: back-$2}
    networks: [$1]
    x-quorate: {health_tcp_port: 80}
    deploy: {replicas: 2, update_config: {order: start-first, delay: 3s, monitor: 1s}}
networks: {$1: {}}
YAML
}
is_control && networks=(one one one) || networks=(one two three)
format_stack "${networks[0]}" 1 "$IMAGE" | deploy_stack shop || fail_setup "cannot deploy the stack"
wait_until 10 run_in_service shop_front /probe get http://back || fail_setup "back is unreachable before the update"
pids=()
for id in $(run_docker 1 ps -q --filter label=quorate.service=shop_front); do
	run_docker 1 exec "$id" /probe load http://back 60 >"load-$id.log" 2>/dev/null &
	pids+=($!)
done
sleep 2
format_stack "${networks[1]}" 2 "$IMAGE" | deploy_stack shop || fail_setup "the update failed"
wait "${pids[@]}"
failure_count=$(cat load-*.log | grep -c ' error ') request_count=$(cat load-*.log | wc -l)
grep -h ' error ' load-*.log | head -1

# The image of this update cannot be pulled, so no task is replaced.
format_stack "${networks[2]}" 3 localhost:1/absent:1 | quorate stack deploy --detach --no-resolve-image -c - shop >/dev/null || fail_setup "cannot deploy"
sleep 15
quorate service ls
response=$(run_in_service shop_front /probe get http://back) && [ "$failure_count" = 0 ] &&
	report_success "0 of $request_count requests failed, and back is reachable after the failed update"
report_fault "$failure_count of $request_count requests failed during a start-first update; 15 s after an update whose pull fails: $response"
