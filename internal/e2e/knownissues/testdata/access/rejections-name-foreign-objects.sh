#!/bin/bash
# SEC-11: a key with the prefix shop must not learn the names of other teams' services from its rejected commands.
# In the control, its commands conflict with nothing.
GO_PROGRAMS=probe
. "$(dirname "$0")/lib.sh"
start_managers
create_container_worker 1
add_operator shop --role deployer --prefix shop
require_success quorate service create --detach --replicas 0 --name bank-merger --no-resolve-image --publish 8080:80 "$IMAGE"
port=8080
! is_control || port=8081
message=$(run_as shop service create --detach --replicas 0 --name shop-web --no-resolve-image --publish "$port:80" "$IMAGE" 2>&1)
! grep -q bank-merger <<<"$message" || report_fault "a key with the prefix shop reads: $message"
report_success "the key has learned no name outside its prefix"
