#!/bin/bash
# TASK-215: the engine does not apply cache-max-size to a task with a remote log driver, which prints 27 MB.
# CONTROL=1 uses the driver local with max-size.
source "$(dirname "$(realpath "$0")")/lib.sh"
add_busybox
start_cluster 1
python3 -c '
import socket
server = socket.create_server(("192.168.88.1", 5140))
while True:
    connection, _ = server.accept()
    while connection.recv(1 << 16):
        pass' &
wait_until 15 bash -c ": >/dev/tcp/192.168.88.1/5140" || fail_setup "the log server did not start"
options=(--log-driver syslog --log-opt syslog-address=tcp://192.168.88.1:5140 --log-opt mode=blocking --log-opt cache-max-size=1m)
is_control && options=(--log-driver local --log-opt max-size=1m)
quorate grant add verbose log-driver:syslog >/dev/null || fail_setup "cannot add the grant"
quorate service create --quiet --name verbose --no-resolve-image "${options[@]}" "$IMAGE" \
	sh -c 'busybox head -c 20000000 /dev/urandom | busybox base64 -w 4000; : >/tmp/done; exec /probe serve' >/dev/null || fail_setup "cannot create the service"
wait_until 60 run_in_service verbose busybox test -e /tmp/done || fail_setup "the task has not finished its output"
sleep 3
stored_mib=$(find w1/data/containers -name '*.log*' -type f -printf '%s\n' | awk '{ total += $1 } END { print int(total / 1048576) }')
((stored_mib <= 5)) && report_success "the engine keeps $stored_mib MiB"
report_fault "the engine keeps $stored_mib MiB, expected at most 5 files of 1 MiB"
