#!/usr/bin/env python3
"""TOOL-8: the raise from level 1 marks completed replicas of a job as failed, and the next secret update runs them again.

Under 0.1.0, each of 20 replicas fails once, and completes at its last attempt. OLD_BIN_DIR must hold release 0.1.0.
CONTROL=1 omits those failures. The client refuses this raise without --accept-losses.
"""
import sys
sys.dont_write_bytecode = True
from cluster import *

REPLICA_COUNT = 20


def check_fault(cluster):
    cluster.binary = cluster.old_binary
    cluster.start_managers()
    cluster.start_workers(1)
    assert "Feature level: 1" in cluster.run_cli("feature-level").stdout, "OLD_BIN_DIR does not hold release 0.1.0"
    write_file("completions", "")
    failure = "" if IS_CONTROL else "mkdir has-failed-$QUORATE_TASK_SLOT && exit 1;"
    script = f"cd {os.getcwd()}; {failure} echo $QUORATE_TASK_SLOT >> completions"
    cluster.run_cli("secret", "create", "password", "-", standard_input="old")
    cluster.run_cli("service", "create", "--detach", "--name", "job", "--replicas", REPLICA_COUNT, "--secret", "password",
                    "--restart-condition", "on-failure", "--restart-max-attempts", 1, "--restart-delay", "1s", "image", "sh", "-c", script)
    assert wait_until(lambda: len(read_file("completions").split()) == REPLICA_COUNT, 30), "the job did not complete"
    time.sleep(2)

    cluster.stop_process(*cluster.managers, "w1")
    cluster.binary = cluster.new_binary
    for name in cluster.managers:
        cluster.start_manager(name)
    cluster.wait_for_managers(*cluster.managers)
    cluster.start_worker("w1")
    assert wait_until(lambda: cluster.run_cli("feature-level", 4, "--accept-losses", check=False).returncode == 0, 15), "cannot raise the feature level"
    print(cluster.run_cli("service", "ls").stdout)
    cluster.run_cli("secret", "update", "--detach", "password", "-", standard_input="new")
    time.sleep(15)
    repeated_slots = sorted(int(slot) for slot, count in collections.Counter(read_file("completions").split()).items() if count > 1)
    return bool(repeated_slots), f"slots that ran to completion twice: {repeated_slots}"


run_reproduction(check_fault, old_release="0.1.0")
