#!/usr/bin/env python3
"""With VXLAN, a worker that has joined under its host name (the default) gets a new IP address, and DNS has the new one at once.

Expected: the services on the two workers reach each other again, as they do with WireGuard (CONTROL=1).
"""
from cluster import *


def check_bug(cluster):
    records = {"w1": ["10.200.0.11"], "w2": ["10.200.0.12"]}
    NameServer("10.200.0.53", records)
    write_file("/etc/resolv.conf", "nameserver 10.200.0.53\n")
    cluster.start_managers()
    if not IS_CONTROL:
        cluster.run_cli("network", "update", "--tunnel", "vxlan")
    moved, other = Machine(cluster, 1, has_engine=True), Machine(cluster, 2, has_engine=True)
    for worker in (moved, other):
        worker.agent_flags = []
        worker.join_cluster()
        cluster.create_service(f"s{worker.index}", f"--network shared --constraint node.name=={worker.name} --env NAME=s{worker.index}", "/workload", "serve")
    is_connected = lambda: other.run_workload("s2", "get", "http://s1") == "s1"
    assert wait_until(is_connected), "s2 does not reach s1"
    moved.run_shell(f"ip address delete 10.200.0.11/24 dev eth0 && ip address add 10.200.0.21/24 dev eth0 && ip route replace default via {LAN_ADDRESS}")
    records["w1"] = ["10.200.0.21"]
    timeout = int(os.environ.get("WAIT_SECONDS", 70))
    has_recovered = wait_until(is_connected, timeout)
    cluster.print_output("node", "ls")
    print(moved.run_shell("nsenter --net=$(ls /run/quorate-network/*/router) ip -d link show type vxlan | grep -o 'vxlan id.*dstport [0-9]*'", check=False), end="")
    return not has_recovered, "s2 reaches s1 again" if has_recovered else f"s2 does not reach s1 {timeout} s after the change of address"


run_reproduction(check_bug, has_containers=True)
