#!/bin/bash
# TASK-29. An update moves a service to another registry with --with-registry-auth, and completes. After `service rollback` it must be able to pull.
# CASE=stack (default) uses `stack deploy`, and CASE=update `service update`. CONTROL=1 stays with the first registry.
GO_PROGRAMS="probe registries"
. "$(dirname "$0")/lib.sh"
start_managers
start_worker() {
	create_container_worker "$1"
	nsenter --net="/run/netns/w$1" registries bin/probe >"digest$1" 2>registries.log &
	disown
	wait_until 10 test -s "digest$1" || fail_setup "the registry did not start"
}
format_entry() { echo "\"$1:5001\": {\"auth\": \"$(printf "$2:password" | base64)\"}"; }
deploy_stack() {
	echo "services: {web: {image: '$1:5001/bank@$(cat digest1)', command: [/probe, serve, text], environment: [RUN=$2], stop_grace_period: 1s}}" >stack.yaml
	quorate stack deploy --quiet --with-registry-auth --no-resolve-image -c stack.yaml shop
}
is_serving() { run_docker "$1" ps --no-trunc | grep -q 'serve text'; }
start_worker 1
mkdir -p "$DOCKER_CONFIG" && echo "{\"auths\": {$(format_entry 127.0.0.1 old), $(format_entry localhost new)}}" >"$DOCKER_CONFIG/config.json"
require_success deploy_stack 127.0.0.1 1
wait_until 30 is_serving 1 || fail_setup "the first revision did not start"
is_control && host=127.0.0.1 || host=localhost
if [ "${CASE:-stack}" = stack ]; then
	require_success deploy_stack $host 2
else
	require_success quorate service update --with-registry-auth --no-resolve-image --image "$host:5001/bank@$(cat digest1)" --env-add RUN=2 shop_web
fi
require_success quorate service rollback shop_web
start_worker 2
require_success quorate node drain --detach w1
wait_until 25 is_serving 2 && report_success "the rolled-back service has pulled its image on w2"
quorate service ls; quorate service ps --no-trunc shop_web | tr -s ' ' | cut -c1-520
report_fault "the rolled-back service cannot pull its image on w2"
