#!/bin/bash
# NET-16: `network update --address-range` is the remedy for hosts that lie in the tasks' range. After it, and after every task has been
# replaced, tasks still cannot reach those hosts. CONTROL=1 changes the range a second time, which releases the first one.
. "$(dirname "$0")/lib.sh"
start_cluster 1
# A server of the site, at an address of the default range and at one outside it.
ip address add 10.64.5.5/32 dev lan || fail_setup "cannot add the address"
NAME=site-server "$PROBE" serve &
require_service app --network back -- serve
wait_until 5 run_in_service app /probe get http://10.88.0.1 && run_on_worker 1 "$PROBE" get http://10.64.5.5 >/dev/null || fail_setup "the server is unreachable"
change_range() {
	quorate network update --address-range "$1" >/dev/null && quorate service update --quiet --force --update-monitor 1s app >/dev/null || fail_setup "cannot change the range"
}
change_range 10.192.0.0/10
is_control && change_range 10.128.0.0/10
sleep "${WAIT_SECONDS:-20}"
quorate network show
echo "the only task has the address $(get_task_address app)"
response=$(run_in_service app /probe get http://10.64.5.5) && report_success "the task reaches 10.64.5.5"
report_fault "no task is in 10.64.0.0/10 any more, and 10.64.5.5 is still unreachable: $response"
