#!/usr/bin/env python3
"""I10, I14: the wait for a global job must fail exactly if a drain has interrupted one of its tasks.

CASE=starting: w1 is drained during a second run, while its task runs but has not passed its health check. CONTROL=1 omits the check.
CASE=exchange (default): w1 is drained while its task runs, and w3 is activated at the same time. CONTROL=1 omits the activation.
CASE=completed: w1 is drained after its task has completed, just as that of w2 completes. CONTROL=1 waits 2 s between the two.
"""
import sys
sys.dont_write_bytecode = True
import concurrent.futures
from cluster import *

CASE = os.environ.get("CASE", "exchange")


def check_fault(cluster):
    cluster.start_managers()
    cluster.start_workers(3)
    directory, pool, wrong_outcomes, round_count = os.getcwd(), concurrent.futures.ThreadPoolExecutor(), [], 3 if CASE == "starting" else 16
    write_file("job.sh", f"while [ $RUN = 2 -a ! -e {directory}/end.$QUORATE_TASK_ID -a ! -e {directory}/end.$QUORATE_SERVICE ]; do sleep 0.02; done")
    for index in range(round_count):
        name = f"job{index}"
        cluster.run_cli("node", "activate", "w1")
        if CASE == "exchange":
            cluster.run_cli("node", "drain", "w3")
        health_flags = ["--health-cmd", "false", "--health-start-period", "60s"] if CASE == "starting" and not IS_CONTROL else []
        create_job = lambda run: cluster.run_cli("service", "create", "--no-resolve-image", "--name", name, "--mode", "global-job", "-e", f"RUN={run}",
                                                 *health_flags, "img", "sh", f"{directory}/job.sh", check=False)
        if CASE == "starting":
            assert create_job(1).returncode == 0
            wait = pool.submit(cluster.run_cli, "service", "update", "--no-resolve-image", "--env-add", "RUN=2", name, check=False)
        else:
            wait = pool.submit(create_job, 2)
        assert wait_until(lambda: len(cluster.list_task_processes(name)) >= 2), "the tasks did not start"
        time.sleep(1.5)
        rows = [line.split() for line in cluster.run_cli("service", "ps", name).stdout.splitlines()[1:]]
        task_ids = {row[3]: row[0] for row in rows if row[4] == "running"}
        if CASE == "completed":
            write_file(f"end.{task_ids['w1']}", "")
            time.sleep(1.5)
            write_file(f"end.{task_ids['w2']}", "")
            time.sleep(2 if IS_CONTROL else 0.03 * index)
        if CASE == "exchange" and not IS_CONTROL:
            pool.submit(cluster.run_cli, "node", "activate", "w3")
        cluster.run_cli("node", "drain", "w1")
        time.sleep(1)
        write_file(f"end.{name}", "")
        result = wait.result()
        if (result.returncode == 0) != (CASE == "completed"):
            wrong_outcomes.append((result.returncode, result.stderr.splitlines()[-1]))
        cluster.run_cli("service", "rm", name)
    return bool(wrong_outcomes), f"{CASE}: {len(wrong_outcomes)} of {round_count} waits were wrong: {wrong_outcomes[:1]}"


run_reproduction(check_fault)
