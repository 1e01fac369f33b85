#!/bin/bash
# One deploy creates a database, whose host port is in use on w1, and a backup that admits w1 and w2. CONTROL=1 drops that constraint.
. "$(dirname "$0")/lib.sh"
start_cluster 3
is_control && constraints= || constraints='node.hostname!=w3'
format_database() { echo "$1: {image: '$IMAGE', command: /probe serve, volumes: ['$1:/data'], ports: [{target: 80, published: 5432, mode: host}]}"; }
require_service existing "${ON_W1[@]}" --publish mode=host,published=5432,target=80 -- serve
require_service web "${ON_W2[@]}" --replicas 2 -- serve
quorate stack deploy -q --detach --no-resolve-image -c - app <<YAML
services:
  $(format_database db)
  ${BACKUP_NAME:-dump}: {image: '$IMAGE', command: /probe print backup, volumes: ['db:/data:ro'], deploy: {placement: {constraints: [$constraints]}}}
volumes: {db: {}}
YAML
wait_until 15 find_container app_db; sleep 3; quorate service ps
is_stopped app_db && report_fault "db stays pending, although w2 fits both"
report_success "db runs on w$(list_workers app_db)"
