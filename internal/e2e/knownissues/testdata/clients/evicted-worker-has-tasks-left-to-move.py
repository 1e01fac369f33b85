#!/usr/bin/env python3
"""A worker with a global task is evicted. CONTROL=1 uses the restart condition any."""
from cluster import *

def check_fault(cluster):
    cluster.start_all(3)
    cluster.run_cli("service", "create", "-q", "--name", "agent", "--mode", "global", "--restart-condition", "any" if IS_CONTROL else "on-failure", "x")
    cluster.kill_process("w3")
    time.sleep(45)
    row = next(line for line in cluster.run_cli("node", "ls").stdout.splitlines() if line.startswith("w3"))
    assert " down " in row, row
    return "left to move" in row, " ".join(row.split())

run_reproduction(check_fault)
