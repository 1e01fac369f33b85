#!/usr/bin/env python3
"""HALT-22: a finished backup keeps a copy of the state on all four managers for a minute, which stops the cluster if their disks are nearly full.

Each data directory is a tmpfs of this script with room for the state and 200 KB. CONTROL=1 omits the backup.
"""
from common import *


def check_fault(cluster):
    for index in range(1, 5):
        run_shell(f"mkdir -p m{index}/data && mount -t tmpfs -o size=100M tmpfs m{index}/data")
    cluster.start_managers()
    for index in range(10):
        cluster.run_cli("secret", "create", f"large{index}", "-", standard_input=os.urandom(250000).hex())
    state_bytes = int(cluster.read_json("backup", "create", "first.backup")["size_bytes"])
    time.sleep(68)
    for name in cluster.managers:
        usage = os.statvfs(f"{name}/data")
        run_shell(f"fallocate -l {usage.f_bavail * usage.f_frsize - state_bytes - 200000} {name}/data/fill")
    if not IS_CONTROL:
        cluster.run_cli("backup", "create", "second.backup", check=False)
    start_time = time.monotonic()
    exit_codes = [cluster.run_cli("secret", "create", f"small{index}", "-", standard_input="x" * 50000, check=False).returncode for index in range(8)]
    has_recovered = wait_for_readiness(cluster, cluster.managers, 80)
    return any(exit_codes), f"exit codes {exit_codes}; all managers ready: {has_recovered}, {time.monotonic() - start_time:.0f} s after the backup"


run_reproduction(check_fault)
