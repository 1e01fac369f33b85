#!/bin/bash
# SEC-6: a key with a prefix deploys before any worker has joined, and must still hold at most half of the CPUs.
# In the control, the worker joins first.
. "$(dirname "$0")/lib.sh"
start_managers
add_operator shop --role deployer --prefix shop
! is_control || create_process_worker worker1 --cpus 8
run_as shop service create --detach --name shop-web --replicas 8 --reserve-cpu 1 app sleep 1000
is_control || create_process_worker worker1 --cpus 8
sleep 3
reserved_millis=$(quorate node inspect worker1 | jq '[0, (.. | .reserved_cpu_millis? // empty)] | add')
[ "$reserved_millis" -le 4000 ] || report_fault "a key with a prefix holds $reserved_millis of 8000 CPU millis"
report_success "the key holds $reserved_millis of 8000 CPU millis"
