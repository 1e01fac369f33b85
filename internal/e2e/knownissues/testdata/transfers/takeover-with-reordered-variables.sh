#!/bin/bash
# green takes the volume of blue over, and blue is scaled up again.
# The volume is shared, and equal variables have another order. CONTROL=1 keeps the order.
. "$(dirname "$0")/lib.sh"
start_cluster 1
create() { quorate service create -q --name "$1" --no-resolve-image --env "$2" --env "$3" --mount src=nfs,dst=/data,scope=shared "$IMAGE" /probe serve; }
create app_blue A=1 B=2; quorate service scale -q app_blue=0
if is_control; then create app_green A=1 B=2; else create app_green B=2 A=1; fi
wait_until 20 find_container app_green || fail_setup "green did not start"
quorate service scale -q --detach app_blue=1
wait_until 12 find_container app_blue; quorate service ps
is_stopped app_blue && report_success "blue waits"
report_fault "blue and green write one volume"
