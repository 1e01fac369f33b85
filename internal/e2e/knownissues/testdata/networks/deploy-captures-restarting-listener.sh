#!/bin/bash
# NET-15: A process of the machine keeps its address for 30 s after it has stopped listening. The agent records listeners only while some
# port is published, so the first published port captures the address. FAULT=restart shows the same after a restart of the agent,
# which forgets the listeners. CONTROL=1 publishes an unrelated port beforehand, and keeps the agent.
. "$(dirname "$0")/lib.sh"
start_cluster 1
NAME=sshd nsenter --net=/run/netns/w1 "$PROBE" serve &
listener_pid=$!
wait_until 5 "$PROBE" get http://10.88.0.11 || fail_setup "the listener did not start"
if is_control || [ "${FAULT:-}" = restart ]; then require_service other --publish 8080:80 -- serve; fi
sleep 3
kill "$listener_pid"
stopped_at=$SECONDS
if [ "${FAULT:-}" = restart ] && ! is_control; then stop_agent 1 && start_agent 1; fi
require_service tenant --detach --publish 80:80 -- serve
wait_until 18 "$PROBE" get http://10.88.0.11 && report_fault "$((SECONDS - stopped_at)) s after the listener closed, port 80 leads to: $("$PROBE" get http://10.88.0.11)"
find_container tenant >/dev/null || fail_setup "the task did not start"
report_success "the port stayed closed for 18 s"
