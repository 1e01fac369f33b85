#!/bin/bash
# HALT-13: during an approved replacement, one administrator's join token enrols the next keys of two surviving managers as workers.
# After that administrator and those workers are removed, and the replacement is cancelled, a new replacement must succeed.
# The control omits the enrolment.
GO_PROGRAMS=enrol-offered-keys
. "$(dirname "$0")/lib.sh"

# run_approved ARGUMENT... proposes a change, and approves it as bob.
run_approved() {
	quorate "$@" >/dev/null 2>&1
	[ $? = 7 ] || fail_setup "'$*' made no proposal"
	require_success run_as bob proposal approve --yes "$(quorate proposal ls -q)"
}

start_managers
add_operator bob --role admin
add_operator stolen --role admin
require_success quorate approval-threshold 2
generate_manager m5 7415
require_success quorate manager join cluster/cluster.trust --key-dir m5/keys --data-dir m5/data
start_manager m5
run_approved manager replace m4 m5.identity
if ! is_control; then
	enrol-offered-keys stolen.yaml "$(run_as stolen join-token create --uses 2 2>/dev/null)" || fail_setup "cannot read the key offers"
fi
run_approved operator rm stolen
quorate node ls -q | xargs -r quorate node rm --force
run_approved manager replace --cancel
run_approved manager replace m4 m5.identity
message=$(quorate manager replace m4 m5.identity 2>&1) || report_fault "a new replacement still fails: $(tail -1 <<<"$message")"
report_success "the new replacement has completed"
