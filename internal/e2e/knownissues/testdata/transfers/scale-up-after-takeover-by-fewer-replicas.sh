#!/bin/bash
# blue (2 replicas) is scaled to 0, green (1 replica) takes its local volume over, and blue is scaled up. CONTROL=1 gives green 2 replicas.
. "$(dirname "$0")/lib.sh"
start_cluster 1
mount=(--mount "src=data,dst=/data,scope=${SCOPE:-local}")
is_control && replica_count=2 || replica_count=1
require_service blue --replicas 2 "${mount[@]}" -- serve; quorate service scale -q blue=0
require_service green --replicas $replica_count "${mount[@]}" -- serve
quorate service scale -q --detach blue=2; wait_until 12 find_container blue; quorate service ps
is_stopped blue && report_success "blue waits"
report_fault "blue and green write one volume"
