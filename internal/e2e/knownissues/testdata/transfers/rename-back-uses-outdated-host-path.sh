#!/bin/bash
# The data is in a host path, and each service has a log volume of its own. db runs on w1, its successor next on w2, and db is removed.
# next is then removed and created under the name db. CONTROL=1 leaves the log volumes out.
. "$(dirname "$0")/lib.sh"
start_cluster 2
grant_bind "$WORK_DIR/host" db next
mounts=(--mount "type=bind,src=$WORK_DIR/host,dst=/data")
is_control || mounts+=(--mount 'src={{.Service.Name}}-logs,dst=/logs')
require_service db "${ON_W1[@]}" "${mounts[@]}" -- serve
require_service next "${ON_W2[@]}" "${mounts[@]}" -- serve
quorate service rm db; quorate service rm next
require_service db --detach "${mounts[@]}" -- serve
wait_until 12 find_container db; quorate service ps
[ "$(list_workers db)" != 1 ] || report_fault "db runs on w1, and the current data is on w2"
report_success "db waits or follows the data"
