#!/bin/bash
# O15, W9, TASK-43. containerd hangs during the start of a job on the host's network.
# CASE=restart kills and restarts the agent during the hang. CASE=terminate first sends SIGTERM and waits 20 s.
# CASE=long (default) lets the start time out. CONTROL=1 does neither.
export REPRO_TIMEOUT_SECONDS=300
. "$(dirname "$0")/lib.sh"
CASE=${CASE:-long}
start_cluster 2
python3 -u -m http.server --bind 10.88.0.1 9000 >requests.log 2>&1 &
wait_until 20 "$PROBE" get http://10.88.0.1:9000/ready || fail_setup "the request counter did not start"
quorate grant add job host-network >/dev/null || fail_setup "cannot add the grant"
start_registries
IMAGE=$APP:plain1
create_job() { quorate service create --quiet --name job "$@" >/dev/null || fail_setup "cannot create the job"; }
create_job --mode global-job "$IMAGE" /probe get http://10.88.0.1:9000/
quorate service rm job >/dev/null; sleep 3
pid=$(cat w2/exec/containerd/containerd.pid)
# containerd creates the bundle directory during a start, before the command runs.
python3 -c "
import glob, os, signal, time
while not glob.glob('w2/exec/containerd/daemon/io.containerd.runtime.v2.task/*/*'): time.sleep(0.001)
os.kill($pid, signal.SIGSTOP)" &
create_job --detach --mode replicated-job --replicas 4 ${NETWORK_FLAGS---network host} "$IMAGE" /probe get http://10.88.0.1:9000/run
wait_until 15 grep -q stopped "/proc/$pid/status" || fail_setup "containerd was not paused"
count_runs() { grep -c 'GET /run' requests.log; }
sleep 5
if ! is_control; then
	case $CASE in
	restart) stop_agent 2 KILL; start_agent 2; sleep 10 ;;
	terminate) stop_agent 2 || stop_agent 2 KILL; start_agent 2 ;;
	long) sleep 120 ;;
	esac
fi
sleep 50
echo "$(count_runs) runs before containerd continues"; quorate node ls; quorate service ps job
kill -CONT "$pid"
sleep 20
quorate service ls; quorate service ps job; grep /run requests.log; tail -15 w2/agent.log | cut -c1-260
[ "$(count_runs)" -ge 4 ] || fail_setup "the job did not complete"
[ "$(count_runs)" = 4 ] && report_success "4 replicas ran 4 times"
report_fault "4 replicas ran $(count_runs) times"
