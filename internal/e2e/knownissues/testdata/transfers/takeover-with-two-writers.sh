#!/bin/bash
# green takes the volume of blue over, and blue is scaled up again.
# One deploy created both. CONTROL=1 uses two.
. "$(dirname "$0")/lib.sh"
start_cluster 1
format_service() { echo "$1: {image: '$IMAGE', command: /probe serve, volumes: ['data:/data'], deploy: {replicas: $2}}"; }
is_control && deploy_stack app <<<"{services: {$(format_service blue 1)}, volumes: {data: {}}}"
deploy_stack app <<<"{services: {$(format_service blue 1), $(format_service green 0)}, volumes: {data: {}}}" || fail_setup "cannot deploy"
quorate service scale -q app_blue=0; quorate service scale -q app_green=1
wait_until 20 find_container app_green || fail_setup "green did not start"
quorate service scale -q --detach app_blue=1
wait_until 12 find_container app_blue; quorate service ps
is_stopped app_blue && report_success "blue waits"
report_fault "blue and green write one volume"
