#!/bin/bash
# SEC-7: the log grant of a removed operator must give no logs. In the control, the request has a receipt that is no grant.
GO_PROGRAMS=log-reader
. "$(dirname "$0")/lib.sh"
start_managers
create_process_worker worker1
add_operator deployer --role deployer
add_operator viewer --role viewer
require_success quorate service create --name web app sh -c 'echo confidential-line; exec sleep 1000'
output=$(log-reader "$QUORATE_CONFIG" deployer.yaml viewer.yaml) || fail_setup "$output"
! grep -q confidential-line <<<"$output" || report_fault "the grant of a removed operator still reads the log: $output"
report_success "the log was not read: $output"
