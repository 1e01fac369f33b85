#!/bin/bash
# SEC-9: events hold no value of an environment variable. A deploy has a password with one Latin-1 byte, and is rejected.
# In the control, the password is ASCII.
. "$(dirname "$0")/lib.sh"
start_managers
add_operator auditor --role viewer
password=$'correct-horse-\xe4'
! is_control || password=correct-horse-a
quorate service create --detach --replicas 0 --name web --env "PASSWORD=$password" app
events=$(run_as auditor events) || fail_setup "cannot read the events"
! event=$(grep -a correct-horse <<<"$events") || report_fault "a viewer reads the value in the event: $event"
report_success "no event holds the value of the variable"
