#!/bin/bash
# Usage: copied-tunnel-key-isolates-worker.sh BIN_DIR
# NET-12: A ready worker's tasks reach their networks; a worker without a tunnel is impaired and gets no such tasks.
# The data directory of w3 is a copy of that of w1. The operator follows the advice of the duplicate agent's error: "on the copy,
# delete identity.json and join under another name". All programs are unchanged. CONTROL=1 also deletes wireguard.key.
. "$(dirname "$0")/containers.sh"
start_cluster 2
# The file "owner" names a directory in /run, which separate machines would not share.
mkdir -p w3/agent && (cd w1/agent && find . -xdev -type f ! -name owner -exec cp -p --parents -t ../../w3/agent {} +) &&
	rm w3/agent/identity.json || fail_setup "cannot copy the data directory"
! is_control || find w3/agent -name wireguard.key -delete
create_worker 3
require_service client "${ON_W2[@]}" --network back -- serve
sleep 20
if ! create_service web --constraint node.hostname==w3 --network back -- serve; then
	quorate node ls | grep -E '^w3 +impaired' || fail_setup "cannot create the service web"
	report_success "w3 is impaired, and gets no task with a network"
fi
wait_until 30 run_in_service client /probe get http://web
exit_code=$?
quorate node ls
quorate service ls
quorate events | grep 'worker\.'
grep WARN w3/agent.log | grep -v 'cannot pull'
[ "$exit_code" = 0 ] || report_fault "w3 got a task 20 s after its join, which no task of w2 reaches in 30 s; its status is $(quorate node ls | awk '$1 == "w3" {print $2}')"
report_success "the task of w3 is reachable"
