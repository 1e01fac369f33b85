#!/usr/bin/env python3
"""TASK-27: if the disk of a process worker blocks writes, a dead task stays 1/1 and is not replaced. CONTROL=1 omits the freeze."""
from common import *


def check_fault(cluster):
    def list_sleep_pids():
        return run_shell("pgrep -x -r S,R sleep", check=False).split()

    run_shell("truncate -s 100M disk.img && mkfs.ext4 -q disk.img && mkdir w1 && mount -o loop disk.img w1")
    cluster.start_managers()
    cluster.start_workers(1)
    cluster.run_cli("service", "create", "--name", "web", "image", "sleep", "900")
    cluster.start_worker("w2")
    assert wait_until(lambda: len(cluster.list_ready_workers()) == 2)
    if not IS_CONTROL:
        run_shell("fsfreeze --freeze w1")
    try:
        os.kill(int(list_sleep_pids()[0]), signal.SIGKILL)
        time.sleep(45)
        process_count = len(list_sleep_pids())
        listing = " ".join(cluster.run_cli("service", "ls").stdout.splitlines()[-1].split())
        ready_workers = cluster.list_ready_workers()
    finally:
        run_shell("fsfreeze --unfreeze w1", check=False)
    return process_count == 0 and "1/1" in listing, f"{process_count} processes after 45 s; {listing}; ready workers: {ready_workers}"


run_reproduction(check_fault)
