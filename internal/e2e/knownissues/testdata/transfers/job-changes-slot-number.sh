#!/bin/bash
# The only replica of db has slot 2. It is scaled to 0 for a job, and to 1 again. Another service has its program and a common host path.
# CONTROL=1 leaves the job out.
. "$(dirname "$0")/lib.sh"
start_cluster 1
grant_bind "$WORK_DIR/dumps" db other fix
bind=type=bind,src=$WORK_DIR/dumps,dst=/dumps
require_service other --mount src=other,dst=/data --mount "$bind" -- serve
require_service db --restart-delay 20s -- serve
read -r index id < <(find_container db)
quorate service scale -q db=2; sleep 3; run_docker "$index" kill "$id"; sleep 4; quorate service scale -q db=1
quorate service update -q --progress-timeout 30s --mount-add 'src=db-{{.Task.Slot}},dst=/data' --mount-add "$bind" db
wait_until 20 run_in_service db /probe write /data/row current || fail_setup "cannot write"
show_tasks db
quorate service scale -q db=0
is_control || require_service fix --mode replicated-job --mount src=db-2,dst=/data --mount "$bind" -- write /dumps/row 1
quorate service scale -q db=1
wait_until 20 find_container db; show_tasks db; run_docker 1 volume ls
is_stopped db && report_fault "db stays pending"
row=$(run_in_service db /probe read /data/row)
[ "$row" = current ] && report_success "db has its data"
report_fault "db reads '$row'"
