#!/bin/bash
# NET-39: `docker stats` shows no network traffic of a task. CONTROL=1 measures a container that Docker has started itself.
source "$(dirname "$(realpath "$0")")/lib.sh"
start_cluster 1
if is_control; then
	container_id=$(run_docker 1 run -d -p 8080:80 "$IMAGE" /probe serve) || fail_setup "cannot start the container"
else
	require_service web --publish 8080:80 -- serve
	read -r _ container_id < <(find_container web)
fi
wait_until 15 "$PROBE" get http://192.168.88.11:8080/ || fail_setup "the server does not respond"
traffic=$(run_docker 1 stats --no-stream --format '{{.NetIO}}' "$container_id") || fail_setup "docker stats has failed"
[ "$traffic" != "0B / 0B" ] && report_success "docker stats shows $traffic"
report_fault "docker stats shows $traffic after a request"
