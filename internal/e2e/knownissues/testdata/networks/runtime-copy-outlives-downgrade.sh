#!/bin/bash
# NET-21: Release 0.3.0 updates only the durable endpoints.json. After new -> 0.3.0 -> new, the agent prefers the outdated
# runtime copy. Without a quorum it stays in effect. CONTROL=1 omits the first run of the new agent.
. "$(dirname "$0")/lib.sh"
use_release() { PATH=$1:$PATH; hash -r; }
stop_manager() { local pid; pid=$(pgrep -f "^quorate manager --key-dir m$1/keys") && kill "$pid" && wait_until 20 test ! -e "/proc/$pid/exe"; }
restart_agent() { use_release "$1"; stop_agent 1; start_agent 1; disown -a; sleep 4; }
use_release $OLD_BIN_DIR; start_cluster 1
require_service client --network back -- serve
is_control || { restart_agent "$BIN_DIR"; require_service other --network back -- serve; sleep 1; restart_agent $OLD_BIN_DIR; }
require_service web --network back --publish 8080:80 -- serve
wait_until 10 run_in_service client /probe get http://web || fail_setup "web is unreachable"
stop_manager 3; stop_manager 4; sleep 3; stop_manager 1; stop_manager 2
restart_agent "$BIN_DIR"
run_in_service client /probe get http://web; name_status=$?
"$PROBE" get http://10.88.0.11:8080 && [ $name_status = 0 ] || report_fault "the restarted agent has applied outdated endpoints"
report_success "web is reachable"
