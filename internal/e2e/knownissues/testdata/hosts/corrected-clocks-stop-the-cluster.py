#!/usr/bin/env python3
"""The wall clocks of two managers are 8 hours ahead for 3 s, and are then corrected. CONTROL=1 changes only one manager's clock.

Expected: with four honest, connected managers whose clocks are right again, commands commit, a crashed task restarts and
a dead worker is evicted. Only the clocks of the managers' own processes change.
"""
from cluster import *


def check_bug(cluster):
    cluster.start_managers()
    survivor, victim = cluster.create_worker(1, has_engine=False), cluster.create_worker(2, has_engine=False)
    cluster.create_service("web", "--replicas 2", "sleep", "3600")
    list_task_pids = lambda: [line.split()[0] for line in survivor.run_shell("ps -eo pid=,args=").splitlines() if line.endswith(" sleep 3600")]
    for offset_seconds in (8 * 3600, 0):
        for index in (1,) if IS_CONTROL else (1, 2):
            set_clock_offset(cluster.managers[index].pid, offset_seconds)
        time.sleep(3)
    # The restart shows that no state of the changed processes causes the result.
    for index in list(cluster.managers):
        cluster.stop_manager(index)
        cluster.start_manager(index)
        assert wait_until(lambda: cluster.is_manager_ready(index)), f"m{index} is not ready"

    failures = []
    status_exit_code = cluster.print_output("status").returncode
    if exit_code := cluster.print_output("--timeout", "10s", "node", "update", "--label-add", "rack=1", "w1").returncode:
        failures.append(f"a command exits with {exit_code}")
    survivor.run_shell(f"kill -KILL {list_task_pids()[0]}")
    victim.power_off()
    if not wait_until(lambda: len(list_task_pids()) == 2, 45):
        failures.append(f"{len(list_task_pids())} of 2 replicas run 45 s after one has crashed and the other's worker has failed")
    cluster.print_output("service", "ps", "web")
    cluster.print_output("node", "ls")
    return bool(failures), "; ".join([*failures, f"`status` exits with {status_exit_code}"])


run_reproduction(check_bug)
