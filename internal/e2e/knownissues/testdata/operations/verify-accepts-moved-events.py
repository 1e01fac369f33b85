#!/usr/bin/env python3
"""CLIENT-19: "events verify" accepts an export in which an operator's deploy was moved after the removal of that operator.

The two events are in different streams. CONTROL=1 exchanges two events of one stream.
"""
import sys
sys.dont_write_bytecode = True
from cluster import *


def check_fault(cluster):
    cluster.start_managers()
    public_key = cluster.run_cli("operator", "keygen", "alice", "--trust", "cluster.trust", "--output", "alice.yaml").stdout.split()[-1]
    cluster.run_cli("operator", "add", "--role", "deployer", "alice", f"--key={public_key}")
    cluster.run_cli("service", "create", "--name", "web", "--replicas", 0, "--no-resolve-image", IMAGE, config="alice.yaml")
    cluster.run_cli("operator", "rm", "alice")
    cluster.run_cli("events", "export", "events.jsonl")
    cluster.run_cli("events", "verify", "events.jsonl")

    lines = read_file("events.jsonl").splitlines(keepends=True)
    actions = [json.loads(line).get("event", {}).get("action") for line in lines]
    moved_action = "operator.add" if IS_CONTROL else "service.deploy"
    lines.insert(actions.index("operator.remove"), lines.pop(actions.index(moved_action)))
    write_file("edited.jsonl", "".join(lines))
    result = cluster.run_cli("events", "verify", "edited.jsonl", check=False)
    print(result.stdout + result.stderr)
    return result.returncode == 0, f"with {moved_action} moved after operator.remove, events verify exits with {result.returncode}"


run_reproduction(check_fault)
