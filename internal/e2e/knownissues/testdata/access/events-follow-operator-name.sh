#!/bin/bash
# SEC-10: a key with a prefix sees only its own commands and the events of covered names. A new key gets the name of a removed
# operator, and must not see that one's events. In the control, the new key has another name.
. "$(dirname "$0")/lib.sh"
start_managers
add_operator ci --role admin
require_success run_as ci service create --detach --replicas 0 --name bank-api registry.example/bank:7 serve --database db.bank.example
require_success run_as ci operator add auditor --key="$(generate_key auditor)" --role viewer
require_success quorate operator rm ci
rm ci.yaml
name=ci
! is_control || name=shop-ci
add_operator "$name" --role viewer --prefix shop
events=$(run_as "$name" events) || fail_setup "cannot read the events"
echo "$events"
event_count=$(grep -Ec 'bank-api|auditor' <<<"$events")
[ "$event_count" = 0 ] || report_fault "a new viewer key with the prefix shop reads $event_count events about the service bank-api and the operator auditor"
report_success "the viewer with the prefix shop reads no event of another name"
