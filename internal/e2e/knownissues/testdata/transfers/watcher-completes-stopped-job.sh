#!/bin/bash
# Maintenance: stop the agent, `docker stop` the containers, restart the engine, start the agent. The job exits with 0 at SIGTERM.
# CONTROL=1 lets the engine's shutdown stop the containers.
. "$(dirname "$0")/lib.sh"
start_cluster 1; start_registries
quorate service create --detach --name job --mode replicated-job --replicas 6 "$APP:plain1" /busybox sh -c 'trap "exit 0" TERM; /busybox sleep 999 & wait'
has_all_tasks() { [ "$(list_workers job | wc -w)" = 6 ]; }
wait_until 30 has_all_tasks || fail_setup "the job did not start"
sleep 3; stop_agent 1; sleep 1
is_control || run_docker 1 stop $(run_docker 1 ps -q)
sleep 1; stop_engine 1; start_engine 1; start_agent 1; disown -a
wait_until 20 has_all_tasks && report_success "the interrupted replicas run again"
quorate service ps job; report_fault "interrupted replicas count as complete"
