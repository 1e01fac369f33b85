#!/usr/bin/env python3
"""TASK-7: blocks from just before an outage of the managers commit after it, and evict workers that have long returned.

Twenty of 42 agents are paused at intervals of 0.1 s, so that some eviction is always imminent. Two followers fail after the first
evictions, and all agents then resume. This is a race, so the script makes up to ROUND_COUNT attempts.
CONTROL=1 begins the outage after 6 s, before any worker is down.
"""
import sys
sys.dont_write_bytecode = True
from cluster import *

WORKER_COUNT, PAUSED_COUNT, OUTAGE_SECONDS, ROUND_COUNT = 42, 20, 20, 2 if IS_CONTROL else 6


def check_fault(cluster):
    def list_events(action):
        return cluster.send_request("GET", f"/v1/events?action={action}&limit=1000")[1]["events"]

    cluster.start_managers()
    cluster.start_gateway()
    workers = [f"w{index}" for index in range(1, WORKER_COUNT + 1)]
    for name in workers:
        cluster.start_worker(name)
    assert wait_until(lambda: len(cluster.list_ready_workers()) == WORKER_COUNT), "the workers did not join"
    cluster.run_cli("service", "create", "--name", "web", "--replicas", WORKER_COUNT, "--no-resolve-image", IMAGE)
    for round_number in range(1, ROUND_COUNT + 1):
        time.sleep(5)
        for name in workers[:PAUSED_COUNT]:
            cluster.signal_process(signal.SIGSTOP, name)
            time.sleep(0.1)
        previous_count = len(list_events("worker.evicted"))
        if IS_CONTROL:
            time.sleep(4)
        else:
            assert wait_until(lambda: len(list_events("worker.evicted")) >= previous_count + 4, 40, 0.02), "no worker was evicted"
        # The next reports, which advance the clock, are due 250 ms after the previous ones.
        time.sleep(0.2)
        failed_managers = cluster.list_followers()[:2]
        cluster.signal_process(signal.SIGSTOP, *failed_managers)
        time.sleep(1)
        cluster.kill_process(*failed_managers)
        cluster.signal_process(signal.SIGCONT, *workers[:PAUSED_COUNT])
        time.sleep(OUTAGE_SECONDS)
        outage_height = max(cluster.get_metric(name, "quorate_consensus_height") for name in cluster.managers if name not in failed_managers)
        for name in failed_managers:
            cluster.start_manager(name)
        cluster.wait_for_managers(*cluster.managers)
        assert wait_until(lambda: len(cluster.list_ready_workers()) == WORKER_COUNT, 12), "the workers did not return within the grace period"
        eviction_heights = {event["target"]: event["height"] for event in list_events("worker.evicted") if event["height"] > outage_height}
        print(f"round {round_number}: committed height during the outage: {outage_height:.0f}; later evictions: {eviction_heights}")
        if eviction_heights:
            time.sleep(3)
            print(cluster.run_cli("node", "ps", min(eviction_heights)).stdout)
            return True, f"workers that had run again for {OUTAGE_SECONDS} s were evicted when the managers returned: {list(eviction_heights)}"
        workers.reverse()
    return False, f"no worker was evicted after any of {ROUND_COUNT} outages"


run_reproduction(check_fault, timeout=420)
