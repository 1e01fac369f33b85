#!/usr/bin/env python3
"""TASK-20: a worker with a full --secrets-dir stays ready, attracts each new task with a secret and fails it. CONTROL=1 leaves the tmpfs empty."""
from common import *


def check_fault(cluster):
    cluster.start_managers()
    cluster.start_workers(1)
    cluster.run_cli("service", "create", "--name", "base", "image", "sleep", "900")
    run_shell("mkdir secrets && mount -t tmpfs -o size=64k tmpfs secrets" + ("" if IS_CONTROL else " && fallocate -l 64k secrets/fill"))
    cluster.start_worker("w2", "--secrets-dir", "secrets")
    time.sleep(20)
    cluster.run_cli("secret", "create", "password", "-", standard_input="value")
    exit_codes = [cluster.run_cli("service", "create", "--name", f"service{index}", "--secret", "password", "--restart-condition", "none",
                                  "image", "sleep", "900", check=False).returncode for index in range(3)]
    ready_workers = cluster.list_ready_workers()
    return all(exit_codes) and "w2" in ready_workers, f"exit codes {exit_codes}; ready workers: {ready_workers}"


run_reproduction(check_fault)
