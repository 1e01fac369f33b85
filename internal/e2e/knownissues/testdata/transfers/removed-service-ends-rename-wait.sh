#!/bin/bash
# A service with the program of db has run beside it on w1, and is removed. db is then renamed: the new name is created first.
# CASE=volume or bind: db is on w2. CASE=writers: db is on w1 too. CONTROL=1 leaves the removed service out.
. "$(dirname "$0")/lib.sh"
start_cluster 2
mount=src=data,dst=/data
if [ "${CASE:=volume}" = bind ]; then grant_bind "$WORK_DIR/host" old db postgres; mount=type=bind,src=$WORK_DIR/host,dst=/data; fi
flags=(--mount "$mount")
if ! is_control; then require_service old "${ON_W1[@]}" "${flags[@]}" -- serve; run_in_service old /probe write /data/row outdated; fi
if [ $CASE = writers ]; then
	require_service db --detach "${ON_W1[@]}" "${flags[@]}" -- serve
	is_control || quorate service move db.1 --without-data --to w1
else require_service db "${ON_W2[@]}" "${flags[@]}" -- serve; fi
wait_until 20 run_in_service db /probe write /data/row current || fail_setup "cannot write"
is_control || quorate service rm old
require_service postgres --detach "${flags[@]}" -- serve
wait_until 12 find_container postgres
show_tasks db postgres
[ "$(list_workers db)" != "$(list_workers postgres)" ] || report_fault "db and postgres write one volume"
quorate service rm db
wait_until 20 find_container postgres || report_success "postgres waits for a selection"
row=$(run_in_service postgres /probe read /data/row)
[ $CASE = writers ] || [ "$(list_workers postgres)" = 2 ] || report_fault "postgres runs on w1, expected w2; it reads '$row'"
report_success "postgres reads '$row'"
