#!/bin/bash
# db has its data in a host path, and its image declares another VOLUME. It is renamed without --prune, and the old name is then removed.
# WORKER_COUNT=1 shows two writers. CONTROL=1 uses an image without VOLUME.
. "$(dirname "$0")/lib.sh"
start_cluster "${WORKER_COUNT:-2}"; start_registries
grant_bind "$WORK_DIR/host" app_db app_mongo
is_control && tag=plain1 || tag=v1
deploy() { quorate stack deploy -q --detach -c - app <<<"services: {$1: {image: '$APP:$tag', command: /probe serve, volumes: ['$WORK_DIR/host:/store']}}"; }
deploy db; wait_until 30 find_container app_db || fail_setup "db did not start"
expected=$(list_workers app_db)
deploy mongo; wait_until 12 find_container app_mongo; quorate service ps
[ "$(list_workers app_mongo)" != "$expected" ] || report_fault "both write one host path on w$expected"
quorate service rm app_db; wait_until 20 find_container app_mongo
[ "$(list_workers app_mongo)" = "$expected" ] || report_fault "mongo runs on w$(list_workers app_mongo), and the data is on w$expected"
report_success "mongo follows the data"
