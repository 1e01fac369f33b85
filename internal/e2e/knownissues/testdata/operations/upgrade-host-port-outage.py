#!/usr/bin/env python3
"""TOOL-3: `service update --force` after the upgrade from 0.2.0 takes a host-mode port down on all workers at once.

The first task that replaces a container of 0.2.0 does not get its host port for 30 s, but counts as ready, so the rollout goes on to the
next worker. CONTROL=1 creates the service after the upgrade.
"""
import sys
sys.dont_write_bytecode = True
import socket
from cluster import *


def is_serving(worker):
    try:
        with socket.create_connection((f"10.88.0.1{worker[1:]}", 80), timeout=0.3) as connection:
            connection.sendall(b"GET / HTTP/1.0\r\n\r\n")
            return connection.recv(64).startswith(b"HTTP/1.0 200")
    except OSError:
        return False


def check_fault(cluster):
    def create_service():
        cluster.run_cli("service", "create", "--name", "proxy", "--mode", "global", "--no-resolve-image",
                        "--publish", "published=80,target=80,mode=host", IMAGE, "/probe", "serve")

    cluster.binary = cluster.old_binary
    cluster.start_managers()
    cluster.start_workers(2, has_containers=True)
    if not IS_CONTROL:
        create_service()
    cluster.upgrade_managers()
    cluster.upgrade_workers()
    cluster.raise_feature_level()
    if IS_CONTROL:
        create_service()
    assert wait_until(lambda: all(map(is_serving, cluster.workers)), 15), "port 80 is not served after the upgrade"

    cluster.start_process("update", "service", "update", "--force", "--no-resolve-image", "proxy")
    outage_seconds, previous_time = collections.Counter(), time.monotonic()
    deadline, has_update_exited = previous_time + 45, False
    while previous_time < deadline:
        failing_workers = [worker for worker in cluster.workers if not is_serving(worker)]
        if not has_update_exited and cluster.processes["update"].poll() is not None:
            has_update_exited = True
            print(f"service update has exited with {cluster.processes['update'].returncode}; port 80 fails on {failing_workers}")
        time.sleep(0.1)
        now = time.monotonic()
        for key in failing_workers + ["all"] * (failing_workers == cluster.workers):
            outage_seconds[key] += now - previous_time
        previous_time = now
    return outage_seconds["all"] > 3, f"seconds without port 80, by worker: { {key: round(value, 1) for key, value in outage_seconds.items()} }"


run_reproduction(check_fault, has_containers=True, old_release="0.2.0")
