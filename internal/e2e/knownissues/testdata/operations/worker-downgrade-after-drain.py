#!/usr/bin/env python3
"""TOOL-14: a drained container worker that returns to 0.2.0 before the raise cannot start any container.

CONTROL=1 restarts the agent with 0.2.0 instead of upgrading it.
"""
import sys
sys.dont_write_bytecode = True
from cluster import *


def check_fault(cluster):
    cluster.binary = cluster.old_binary
    cluster.start_managers()
    cluster.start_workers(2, has_containers=True)
    cluster.run_cli("service", "create", "--name", "web", "--mode", "global", "--no-resolve-image", "--network", "front", IMAGE, "/probe", "serve")
    cluster.upgrade_managers()
    cluster.stop_process("w1")
    cluster.start_worker("w1", binary=cluster.old_binary if IS_CONTROL else cluster.new_binary)
    time.sleep(4)

    cluster.run_cli("node", "drain", "w1")
    time.sleep(3)
    cluster.stop_process("w1")
    cluster.start_worker("w1", binary=cluster.old_binary)
    time.sleep(2)
    cluster.run_cli("node", "activate", "w1")
    if wait_until(lambda: len(cluster.list_containers("web")) == 2, 25):
        return False, "the downgraded worker runs its container"
    print(cluster.run_cli("node", "ls").stdout)
    return True, "the downgraded worker starts no container: " + " ".join(cluster.run_cli("service", "ls").stdout.splitlines()[-1].split())


run_reproduction(check_fault, has_containers=True, old_release="0.2.0")
