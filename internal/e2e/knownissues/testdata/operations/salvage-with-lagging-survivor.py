#!/usr/bin/env python3
"""TOOL-17: a salvage is refused for good if one of the two survivors was offline for longer than the other's log reaches back.

m4 is stopped while about 20 MB of commands commit. The hosts of m1 and m2 are then lost, and m4 is started. m3 has the complete state.
CONTROL=1 commits 0.5 MB instead.
"""
from common import *


def check_fault(cluster):
    cluster.start_managers()
    time.sleep(2)
    cluster.stop_process("m4")
    advance_snapshots(cluster, 1 if IS_CONTROL else 40)
    cluster.kill_process("m1", "m2")
    cluster.start_manager("m4")
    results = []

    def try_salvage():
        results.append(cluster.run_cli("backup", "create", "--without-quorum", "salvage.backup", check=False))
        return results[-1].returncode == 0

    time.sleep(10)
    has_salvaged = wait_until(try_salvage, 30, 5)
    return not has_salvaged, f"exit code {results[-1].returncode}: {results[-1].stderr.strip()[:600]}"


run_reproduction(check_fault)
