#!/usr/bin/env python3
"""CLIENT-22: `service rm` waits for the tasks of a new service with the same name, although the removed tasks have exited.

CASE=early gives the new service 0 replicas. The removal then exits with 0 while its task still runs.
"""
from cluster import *


def check_fault(cluster):
    cluster.start_managers()
    cluster.start_workers(1)
    is_early = os.environ.get("CASE") == "early"
    create = ["service", "create", "--name", "web", "--resolve-image", "never", "--stop-grace-period", "8s", "--image", "nginx", "--"]
    cluster.run_cli(*create, "sh", "-c", "trap '' TERM; while :; do sleep 1; done")
    old_task_ids = {task.task_id for task in cluster.list_task_processes("web")}
    cluster.start_process("removal", "service", "rm", "web", "--progress-timeout", "20s")
    started_at = time.monotonic()
    time.sleep(1)
    if not IS_CONTROL:
        cluster.run_cli(*create[:-1], "--detach", "--replicas", 0 if is_early else 1, "--", "sleep", "1000")
    if is_early:
        exit_code = cluster.processes["removal"].wait()
        is_running = bool(cluster.list_task_processes("web"))
        return exit_code == 0 and is_running, f"exit code {exit_code} after {time.monotonic() - started_at:.1f} s; the removed task runs: {is_running}"
    assert wait_until(lambda: not old_task_ids & {task.task_id for task in cluster.list_task_processes("web")}, 10), "the old task did not stop"
    stop_seconds = time.monotonic() - started_at
    exit_code = cluster.processes["removal"].wait()
    return exit_code != 0, f"the old task exited after {stop_seconds:.1f} s; exit code {exit_code} after {time.monotonic() - started_at:.1f} s: {read_file('removal.log')[-250:]!r}"


run_reproduction(check_fault)
