#!/bin/bash
# NET-16: After a change of the address range, ingress connections and probes use the new gateway address, also towards tasks of
# the old range. A worker whose agent is stopped drops them, so its running tasks lose their published ports on all other workers.
# CONTROL=1 keeps the range.
. "$(dirname "$0")/lib.sh"
start_cluster 2
require_service web --publish 8080:80 "${ON_W2[@]}" -- serve
wait_until 10 "$PROBE" get http://10.88.0.11:8080 || fail_setup "web is unreachable"
stop_agent 2
is_control || quorate network update --address-range 10.192.0.0/10 >/dev/null || fail_setup "cannot change the range"
sleep 3
"$PROBE" load http://10.88.0.11:8080 5 >load.log
failure_count=$(grep -c ' error ' load.log)
[ "$failure_count" = 0 ] && report_success "0 of $(wc -l <load.log) requests failed"
report_fault "$failure_count of $(wc -l <load.log) requests through w1 failed; through w2: $("$PROBE" get http://10.88.0.12:8080)"
