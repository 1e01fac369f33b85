#!/usr/bin/env python3
"""LOSS-24: the steps of "Losing a disk" for a worker's directory start a second writer of a shared mount.

The directory is lost, so the agent cannot start, and its containers keep running. The table says `node rm --force NAME`, then join again.
CONTROL=1 stops the container first, which the table does not ask for.
"""
from common import *


def count_writers():
    lines = [line.split() for line in read_file("shared/log").splitlines()]
    return len({host_name for host_name, time_ms in lines if int(time_ms) > time.time() * 1000 - 1000})


def check_fault(cluster):
    cluster.start_managers()
    cluster.start_workers(2, has_containers=True)
    directory = os.path.abspath("shared")
    os.makedirs(directory)
    cluster.run_cli("grant", "add", "db", f"bind:{directory}")
    cluster.run_cli("service", "create", "--name", "db", "--no-resolve-image",
                    "--mount", f"type=bind,src={directory},dst=/data,scope=shared", IMAGE, "/probe", "append", "/data/log")
    container = cluster.list_containers("db")[0]
    cluster.kill_process(container.worker)
    shutil.rmtree(f"{container.worker}/agent")
    assert wait_until(lambda: container.worker not in cluster.list_ready_workers())
    if IS_CONTROL:
        cluster.run_docker(container.worker, "kill", container.container_id)
    cluster.run_cli("node", "rm", "--force", container.worker)
    time.sleep(8)
    writer_count = count_writers()
    cluster.start_worker(container.worker)
    time.sleep(20)
    return writer_count > 1, f"{writer_count} writers 8 s after the removal, and {count_writers()} after the new join"


run_reproduction(check_fault, has_containers=True)
