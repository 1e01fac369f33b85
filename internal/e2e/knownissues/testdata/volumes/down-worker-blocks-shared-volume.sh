#!/bin/bash
# While one worker of a global service with a shared volume is down, no new service or job that writes the volume starts.
# The global service is unchanged, and its other task writes the volume all the time. CONTROL=1: the worker stays up.
. "$(dirname "$0")/lib.sh"
start_cluster w1 w2
for service in shop_web shop_thumbnails; do quorate grant add $service bind:/mnt >/dev/null || fail_setup "cannot grant the mount"; done
mount="{type: bind, source: /mnt, target: /data, x-quorate: {scope: shared}}"
print_stack() {
	echo "services:"
	echo "  web: {image: \"$IMAGE\", command: /ledger idle, volumes: [$mount], deploy: {mode: global}}"
	[ $# = 0 ] || echo "  $1: {image: \"$IMAGE\", command: /ledger serve, volumes: [$mount]}"
}
print_stack | deploy_stack shop || fail_setup "cannot deploy the stack: $(cat deploy.log)"
if ! is_control; then
	power_off_machine w2
	wait_until 60 has_worker_status w2 down || fail_setup "w2 is not down"
	sleep "${EVICTION_WAIT_SECONDS:-40}"
fi
quorate node ls
print_stack thumbnails | deploy_stack shop --detach || fail_setup "cannot add the service"
is_running() { [ -n "$(run_docker w1 ps -q --filter label=quorate.service=shop_thumbnails)" ] || { is_control && find_container shop_thumbnails; }; }
wait_until 45 is_running && report_success "shop_thumbnails runs"
quorate service ps shop_web
quorate service ps shop_thumbnails
report_bug "shop_thumbnails has not started after 45 s, although w1 is ready and shop_web writes the volume there"
