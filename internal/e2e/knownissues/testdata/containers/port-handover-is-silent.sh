#!/bin/bash
# CLIENT-75: a deploy succeeds without a notice, although the worker refuses its port for 30 s after another container has released it.
# CONTROL=1 lets that container publish another port.
source "$(dirname "$(realpath "$0")")/lib.sh"
start_cluster 1
require_service blog --publish 8090:80 -- serve
is_control && previous_port=8081 || previous_port=8080
run_docker 1 run -d --name previous -p "$previous_port:80" "$IMAGE" /probe serve >/dev/null || fail_setup "cannot start the previous container"
wait_until 10 "$PROBE" get "http://192.168.88.11:$previous_port/" || fail_setup "the previous container does not respond"
sleep 8
run_docker 1 rm -f previous >/dev/null || fail_setup "cannot remove the previous container"
output=$(quorate service create --name shop --no-resolve-image --publish 8080:80 "$IMAGE" /probe serve 2>&1)
exit_code=$? deployed_at=$SECONDS
grep -q 8080 <<<"$output" && report_success "the deploy printed a notice about port 8080"
[ "$exit_code" = 0 ] || fail_setup "the deploy failed: $output"
wait_until 60 "$PROBE" get http://192.168.88.11:8080/ || fail_setup "port 8080 did not respond within 60 s"
outage_seconds=$((SECONDS - deployed_at))
((outage_seconds <= 5)) && report_success "port 8080 responded $outage_seconds s after the deploy"
report_fault "the deploy exited with 0 and no notice, and port 8080 refused connections for $outage_seconds s more"
