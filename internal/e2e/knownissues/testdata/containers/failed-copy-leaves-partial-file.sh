#!/bin/bash
# LOSS-142: an interrupted `task cp` replaces a task's file with a part of the new one. CONTROL=1 lets the copy finish.
source "$(dirname "$(realpath "$0")")/lib.sh"
add_busybox
start_cluster 1
require_service web -- serve
new_bytes=$((256 << 20))
truncate -s "$new_bytes" data && run_in_service web sh -c 'echo old >/tmp/data' || fail_setup "cannot create the files"
get_directory_kib() { run_in_service web busybox du -sk /tmp | cut -f1; }
has_copy_begun() { [ "$(get_directory_kib)" -gt 1024 ]; }
quorate task cp data web.1:/tmp/data &
copy_pid=$!
wait_until 30 has_copy_begun || fail_setup "the copy did not begin"
is_control || kill -TERM "$copy_pid" || fail_setup "the copy ended before its interruption"
wait "$copy_pid" && ! is_control && fail_setup "the copy succeeded despite its interruption"
sleep 3
stored_bytes=$(run_in_service web busybox stat -c %s /tmp/data) || report_fault "the file is gone"
((stored_bytes == 4 || stored_bytes == new_bytes)) && report_success "the file is whole, with $stored_bytes bytes"
report_fault "the file has $stored_bytes bytes, expected the earlier 4 or all $new_bytes"
