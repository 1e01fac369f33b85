#!/usr/bin/env python3
"""A salvage fails if one of the two survivors runs 0.3.0 (OLD_BIN_DIR). CONTROL=1 upgrades both survivors."""
import sys
sys.dont_write_bytecode = True
from cluster import *


def check_fault(cluster):
    cluster.binary = cluster.old_binary
    cluster.start_managers()
    cluster.binary = cluster.new_binary
    for name in ["m1", "m2"] if IS_CONTROL else ["m2"]:
        cluster.stop_process(name)
        cluster.start_manager(name)
        cluster.wait_for_managers(name)
    for _ in range(6):
        cluster.kill_process("m3", "m4")
        time.sleep(3)
        result = cluster.run_cli("backup", "create", "--without-quorum", "--timeout", "3s", "new.backup", check=False)
        if result.returncode:
            old = cluster.run_cli("backup", "create", "--without-quorum", "--timeout", "3s", "old.backup", check=False, binary=cluster.old_binary)
            return True, f"exit code {result.returncode} (the CLI of 0.3.0: {old.returncode}): {result.stderr[:450]}"
        for name in "m3", "m4":
            cluster.start_manager(name, cluster.old_binary)
        cluster.wait_for_managers(*cluster.managers)
    return False, "6 salvages succeeded"


run_reproduction(check_fault)
