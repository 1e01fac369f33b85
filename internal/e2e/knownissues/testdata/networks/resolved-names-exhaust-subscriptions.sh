#!/bin/bash
# NET-11: The resolver keeps a file for each name that any task has ever resolved on a small network, even after its service is
# removed. At 2,048 files, no task of the worker can resolve a further name of a large network. CONTROL=1 resolves 1,920 names.
. "$(dirname "$0")/lib.sh"
start_cluster 1
for name in a b c d e; do require_service "blue-$name" --replicas 0 --network "name=blue$(format_aliases "$name" 55)" -- serve; done
require_service blue-client --detach --network blue -- serve
require_service blue-web --detach --network blue -- serve
require_service red-client --network red -- serve
# Short-lived services on a network that never has more than 256 names. Aliases only make the script faster.
is_control && round_count=10 || round_count=11
for round in $(seq "$round_count"); do
	names=()
	for name in red-$round-{a,b,c}; do
		require_service "$name" --detach --replicas 0 --network "name=red$(format_aliases "$name" 64)" -- serve
		names+=($(seq -f "$name%g" 64))
	done
	wait_until 10 run_in_service red-client /probe lookup "red-$round-c" && run_in_service red-client /probe lookup-each "${names[@]}" >/dev/null &&
		quorate service rm red-$round-{a,b,c} >/dev/null 2>&1 || fail_setup "round $round failed"
done
wait_until 15 run_in_service blue-client /probe get http://blue-web && report_success "blue-web is reachable"
quorate node ls
report_fault "blue-client cannot reach blue-web: $(run_in_service blue-client /probe get http://blue-web)"
