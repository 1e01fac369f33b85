#!/usr/bin/env python3
"""TOOL-15: the raise takes a volume and a network out of a key's prefix without the event operator.narrow.

The key can then no longer deploy its own service. CONTROL=1 uses names that the prefix still covers.
"""
import sys
sys.dont_write_bytecode = True
from cluster import *


def check_fault(cluster):
    separator = "-" if IS_CONTROL else ""
    cluster.binary = cluster.old_binary
    cluster.start_managers()
    cluster.start_workers(1, has_containers=True)
    key = cluster.read_json("operator", "keygen", "ci", "--trust", "cluster.trust", "-o", "ci.yaml")["key"]
    cluster.run_cli("operator", "add", "ci", f"--key={key}", "--role", "deployer", "--prefix", "shop")
    cluster.run_cli("service", "create", "--name", "shop-db", "--no-resolve-image", "--mount", f"src=shop{separator}data,dst=/data",
                    "--network", f"shop{separator}net", IMAGE, "/probe", "serve", config="ci.yaml")
    cluster.upgrade_managers()
    cluster.upgrade_workers()
    cluster.raise_feature_level()
    event_count = len(cluster.run_cli("events", "--action", "operator.narrow").stdout.splitlines())
    result = cluster.run_cli("service", "update", "--detach", "--force", "--no-resolve-image", "shop-db", config="ci.yaml", check=False)
    return result.returncode == 3 and event_count == 0, f"{event_count} operator.narrow events; the key's update exits with {result.returncode} {result.stderr.strip()}"


run_reproduction(check_fault, has_containers=True, old_release="0.2.0")
