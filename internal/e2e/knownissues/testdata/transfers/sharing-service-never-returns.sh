#!/bin/bash
# web and queue differ only in their environment, and share a volume. CONTROL=1 gives queue another command.
# CASE=revert: queue is renamed and renamed back. CASE=job: it is removed, a job runs, and the stack is deployed again.
# CASE=migration: the deploy that renames it also has a job.
. "$(dirname "$0")/lib.sh"
start_cluster 2
is_control && command="print queue" || command=serve
deploy() { quorate stack deploy -q --detach --prune --no-resolve-image -c - app <<YAML
services:
  web: {image: "$IMAGE", command: /probe serve, environment: {ROLE: web}, volumes: ['media:/data']}
  $1: {image: "$IMAGE", command: /probe $command, environment: {ROLE: queue}, volumes: ['media:/data']}
  ${2:-}
volumes: {media: {}}
YAML
wait_until 25 find_container "app_$1"
}
quorate node drain w2 >/dev/null
deploy queue && wait_until 20 find_container app_web || fail_setup "cannot deploy"
quorate node activate w2; sleep 3
case ${CASE:=revert} in
revert) deploy consumer || fail_setup "cannot rename"; sleep 3; deploy queue ;;
job) quorate service rm app_queue; require_service fix --mode replicated-job --mount src=app_media,dst=/data -- write /data/row 1; quorate service rm fix; deploy queue ;;
migration) deploy consumer "migrate: {image: '$IMAGE', command: /probe write /data/row 1, volumes: ['media:/data'], deploy: {mode: replicated-job, placement: {constraints: [node.hostname==w1]}}}" ;;
esac && report_success "the service runs"
quorate service ps
report_fault "the service stays pending"
