#!/bin/bash
# SEC-6: a key with a prefix may reserve half of the cluster's CPUs. With a start-first update whose tasks never become ready, it
# reserves all of them, for as long as it likes. In the control, the update is stop-first.
. "$(dirname "$0")/lib.sh"
start_managers
create_process_worker worker1 --cpus 8
add_operator shop --role deployer --prefix shop
require_success run_as shop service create --name shop-web --replicas 4 --reserve-cpu 1 app sleep 1000
run_as shop service scale --detach shop-web=5
[ $? = 3 ] || fail_setup "the default quota of 4 CPUs does not apply"

order=start-first
! is_control || order=stop-first
run_as shop service update --detach --update-order "$order" --update-parallelism 0 --update-progress-deadline 1000h \
	--health-cmd false --health-start-period 1000h shop-web
sleep 15
reserved_millis=$(quorate node inspect worker1 | jq '[.. | .reserved_cpu_millis? // empty] | add')
quorate service create --quiet --name payments --reserve-cpu 0.1 app sleep 1000
create_exit_code=$?
[ "$reserved_millis" -le 4000 ] ||
	report_fault "a key with a quota of 4000 CPU millis holds $reserved_millis of 8000, and the administrator's deploy exited with $create_exit_code"
report_success "the key holds $reserved_millis CPU millis, within its quota of 4000"
