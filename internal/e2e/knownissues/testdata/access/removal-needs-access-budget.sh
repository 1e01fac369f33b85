#!/bin/bash
# SEC-13: with the threshold 2, an administrator without budget in the stream `access` must still be able to propose and to approve
# the removal of an operator. In the control, it has its budget.
. "$(dirname "$0")/lib.sh"
start_managers
add_operator bob --role admin
add_operator stolen --role admin
long_name=$(printf 'v%.0s' $(seq 128))
add_operator "$long_name" --role viewer
require_success quorate approval-threshold 2
if ! is_control; then
	mapfile -t names < <(yes "$long_name" | head -4096)
	for _ in $(seq 40); do quorate operator suspend "${names[@]}" >/dev/null 2>error || break; done
	grep -q budget error || fail_setup "the budget is not exhausted: $(cut -c1-200 error)"
fi
quorate operator rm stolen
propose_exit_code=$?
run_as bob operator rm stolen >/dev/null 2>&1
proposal_id=$(quorate proposal ls | awk '$2 == "bob" {print $1}')
quorate proposal approve --yes "$proposal_id" 2>&1 | tail -1
approve_exit_code=${PIPESTATUS[0]}
[ "$propose_exit_code $approve_exit_code" = "7 0" ] ||
	report_fault "the proposal of a removal exited with $propose_exit_code (expected 7), and its approval with $approve_exit_code (expected 0)"
report_success "the administrator has proposed and approved the removal"
