#!/usr/bin/env python3
"""TOOL-18: `backup restore` that dies between its first and its last file refuses to run again, although its help says that this resumes it.

strace delivers SIGKILL at the rename of admin.yaml. CONTROL=1 kills at the rename of cluster.succession, which follows it.
"""
from common import *


def check_fault(cluster):
    cluster.start_managers()
    cluster.run_cli("backup", "create", "cluster.backup")
    cluster.stop_process(*cluster.managers)
    names = [f"r{index}" for index in range(1, 5)]
    for name in names:
        cluster.create_manager(name)
    directory = os.path.abspath("restored")
    command = ["backup", "restore", "cluster.backup", "--manager", ",".join(f"{name}.identity" for name in names),
               "--recovery-key", "recovery.key", "--output-dir", directory, "--detach"]
    target = f"{directory}/{'cluster.succession' if IS_CONTROL else 'admin.yaml'}"
    killed = cluster.run_cli("-f", "-o", "/dev/null", "-P", target, "-e", "inject=renameat,renameat2:signal=KILL", cluster.binary, *command, binary="strace", check=False)
    assert killed.returncode != 0 and not os.path.exists(target), f"the command was not killed: {killed}"
    result = cluster.run_cli(*command, check=False)
    return result.returncode != 0, f"the second run exits with {result.returncode}: {result.stderr.strip()}"


run_reproduction(check_fault)
