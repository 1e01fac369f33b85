#!/usr/bin/env python3
"""TOOL-5: if the agent dies while it moves the containers of 0.2.0 to the new network, some stay without a network for good.

They still count as running, and the worker reports no problem. The script kills the agent once it sees a container whose interface has
been replaced but has no route yet. CONTROL=1 kills it after the move.
"""
import sys
sys.dont_write_bytecode = True
from cluster import *

REPLICA_COUNT = 16


def has_route(pid):
    return "eth0" in read_file(f"/proc/{pid}/net/route")


def is_half_moved(pid):
    return not has_route(pid) and "eth0" in read_file(f"/proc/{pid}/net/dev") and not has_route(pid)


def check_fault(cluster):
    def list_offline_containers():
        return [container.container_id for container in cluster.list_containers() if "error" in cluster.run_probe(container, "get", f"http://{MANAGER_HOST}/")]

    cluster.binary = cluster.old_binary
    cluster.start_managers()
    cluster.start_workers(1, has_containers=True)
    cluster.start_process("outside", "serve", binary="image/probe")
    cluster.run_cli("service", "create", "--name", "web", "--replicas", REPLICA_COUNT, "--no-resolve-image", "--network", "front",
                    "--publish", "8080:80", IMAGE, "/probe", "serve")
    assert not list_offline_containers(), "a container has no network under 0.2.0"
    pids = cluster.run_docker("w1", "inspect", "-f", "{{.State.Pid}}", *[container.container_id for container in cluster.list_containers()]).stdout.split()
    cluster.upgrade_managers()

    cluster.stop_process("w1")
    cluster.start_worker("w1")
    agent, deadline = cluster.processes["w1"], time.monotonic() + 8
    while time.monotonic() < deadline:
        if not IS_CONTROL and any(map(is_half_moved, pids)):
            # SIGSTOP lets the script confirm the moment before it sends SIGKILL.
            agent.send_signal(signal.SIGSTOP)
            time.sleep(0.2)
            if any(map(is_half_moved, pids)):
                break
            agent.send_signal(signal.SIGCONT)
    cluster.kill_process("w1")
    cluster.start_worker("w1")
    time.sleep(15)

    offline_containers = list_offline_containers()
    failure_count = sum("error" in run_shell("timeout 0.5 image/probe get http://10.88.0.11:8080/ || echo error") for _ in range(64))
    print(cluster.run_cli("service", "ls").stdout, cluster.run_cli("node", "ls").stdout, sep="")
    return bool(offline_containers), (f"15 s after the agent's restart, {len(offline_containers)} of {REPLICA_COUNT} containers have no network, "
                                      f"and {failure_count} of 64 requests to the ingress port fail")


run_reproduction(check_fault, has_containers=True, old_release="0.2.0")
