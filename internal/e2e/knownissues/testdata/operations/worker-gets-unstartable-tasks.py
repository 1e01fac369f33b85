#!/usr/bin/env python3
"""TASK-25: while one manager is down, a worker that cannot reach a second one has no lease, but is "ready" and gets tasks, so a scale never completes.

CONTROL=1 keeps the first manager running, and blocks the worker's path to it too.
"""
import sys
sys.dont_write_bytecode = True
from cluster import *


def check_fault(cluster):
    cluster.start_managers()
    cluster.start_workers(1)
    run_shell("ip netns add w2 && ip link add vethw2 type veth peer name eth0 netns w2 && ip link set vethw2 master lan up && "
              "ip -n w2 link set lo up && ip -n w2 address add 10.88.0.12/24 dev eth0 && ip -n w2 link set eth0 up")
    cluster.start_process("w2", "worker", "--name", "w2", "--data-dir", "w2/agent", "--join-file", "token", "--allow-commands",
                          prefix=["nsenter", "--net=/run/netns/w2"])
    assert wait_until(lambda: "w2" in cluster.list_ready_workers()), "w2 did not join"
    cluster.run_cli("service", "create", "--name", "web", "--replicas", 0, "--no-resolve-image", IMAGE, "sleep", 1000)
    for name in ("m1", "m2"):
        run_shell(f"nsenter --net=/run/netns/w2 iptables -A OUTPUT -p tcp --dport {cluster.manager_ports[name]} -j DROP")
    if not IS_CONTROL:
        cluster.kill_process("m1")
    time.sleep(25)
    result = cluster.run_cli("service", "scale", "--quiet", "--progress-timeout", "45s", "web=4", check=False)
    print(result.stderr + cluster.run_cli("node", "ls").stdout + cluster.run_cli("service", "ps", "web").stdout)
    task_count = len({task.task_id for task in cluster.list_task_processes("web")})
    return task_count < 4, f"service scale exited with {result.returncode}, {task_count} of 4 tasks run, and these workers are ready: {cluster.list_ready_workers()}"


run_reproduction(check_fault)
