#!/usr/bin/env python3
"""TOOL-10: a `manager init` that fails has already bound the keys, so it cannot be repeated, and the restore never resumes.

The disks of two new managers fill up during `manager init --backup`. The operator makes room, repeats the command, and starts the managers,
as the error says. CONTROL=1 gives all disks enough room.
"""
import sys
sys.dont_write_bytecode = True
from cluster import *


def check_fault(cluster):
    cluster.start_managers()
    for index in range(10):
        cluster.run_cli("secret", "create", f"secret{index}", "-", standard_input="x" * 400_000)
    cluster.run_cli("backup", "create", "cluster.backup")
    cluster.stop_process(*cluster.managers)

    names = ["r1", "r2", "r3", "r4"]
    for name in names:
        os.makedirs(name)
        run_shell(f"mount -t tmpfs -o size={6 if name in names[:2] and not IS_CONTROL else 200}m tmpfs {name}")
        cluster.create_manager(name)
    restore = ["backup", "restore", "cluster.backup", "--manager", ",".join(f"{name}.identity" for name in names),
               "--recovery-key", "recovery.key", "--output-dir", "restored"]
    cluster.run_cli(*restore, "--detach")
    for name in names:
        for _ in range(2):
            result = cluster.run_cli("manager", "init", "restored/cluster.trust", "--backup", "cluster.backup", *cluster.get_directory_flags(name), check=False)
            print(f"manager init on {name}: exit code {result.returncode} {result.stderr.strip()}")
            if result.returncode == 0:
                break
            run_shell(f"mount -o remount,size=200m {name}")
        cluster.start_manager(name)
    exit_code = cluster.run_cli(*restore, "--wait-timeout", "40s", check=False).returncode
    return exit_code != 0, f"backup restore exits with {exit_code}; /readyz of r1: {cluster.get_manager_page('r1', 'readyz')[1].strip()}"


run_reproduction(check_fault)
