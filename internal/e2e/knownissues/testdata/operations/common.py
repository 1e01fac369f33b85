"""Helpers that the reproductions in this directory share."""
import sys
sys.dont_write_bytecode = True
from cluster import *
import glob, random


def replace_manager(cluster, old_name, new_name):
    write_file("current.trust", cluster.run_cli("trust", "export").stdout)
    cluster.create_manager(new_name)
    cluster.run_cli("manager", "join", "current.trust", *cluster.get_directory_flags(new_name))
    cluster.start_manager(new_name)
    cluster.run_cli("manager", "replace", old_name, f"{new_name}.identity", "--recovery-key", "recovery.key", "--wait-timeout", "60s")
    cluster.stop_process(old_name)
    cluster.managers[cluster.managers.index(old_name)] = new_name


def get_readiness(cluster, names=None):
    return {name: cluster.get_manager_page(name, "readyz") for name in names or cluster.managers}


def wait_for_readiness(cluster, names, timeout=30):
    return wait_until(lambda: all(status == 200 for status, _ in get_readiness(cluster, names).values()), timeout)


def print_logs(*names, line_count=6):
    for name in names:
        print(f"--- {name}\n" + "\n".join(line[:330] for line in read_file(f"{name}.log").splitlines()[-line_count:]))
