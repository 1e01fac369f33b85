#!/bin/bash
# NET-43: start-first updates fail requests if the client's worker learns of changes late.
#
# The managers' data reaches w1 after 3 s, with which w1 keeps its lease. No other link is delayed. A task on w1 sends requests to
# two services on w2 and w3. CONTROL=1 omits the delay.
source "$(dirname "$(realpath "$0")")/lib.sh"
start_cluster 0
for index in 2 3; do prepare_worker $index; join_worker $index; done
join_proxied_worker 1

flags=(--network app --update-order start-first --health-tcp 80 --constraint node.hostname!=w1)
require_service single "${flags[@]}" --replicas 1 -- serve
require_service multi "${flags[@]}" --replicas 4 -- serve
require_service client --network app "${ON_W1[@]}" -- serve
if ! is_control; then
	# Steps keep each gap in the streams short.
	for delay_ms in 1000 2000 3000; do echo $delay_ms >delay-ms; sleep 2; done
fi
sleep 3
for service in single multi; do run_in_service client /probe load "http://$service/" 40 40 >"$service.load" & done
sleep 5
updated_at=$(get_time_ms)
for service in single multi; do
	quorate service update --detach --no-resolve-image --env-add REVISION=2 "$service" >/dev/null || fail_setup "cannot update $service"
done
wait
cat single.load multi.load >load
summarize_load load "$updated_at"
! grep -q "lost the lease" w1/agent.log || fail_setup "w1 lost its lease, so the delay was too long for this machine"
[ "$(grep -c ' ok ' load)" -gt 1000 ] || fail_setup "too few requests succeeded"
failure_count=$(count_failures load "$updated_at")
[ "$failure_count" = "$(count_failures load 0)" ] || fail_setup "requests failed before the updates"
[ "$failure_count" = 0 ] && report_success "no request failed"
report_fault "$failure_count requests failed during start-first updates, although w1 kept its lease"
