#!/usr/bin/env python3
"""A salvage fails for good if the two survivors have entered a new epoch and cast no vote in it.

m2 is replaced by m5. m5 is killed once the manager set is staged, and m3 once the reconfiguration has committed. m1 and m4 survive.
CONTROL=1 kills them 2 s after the replacement has completed.
"""
import sys
sys.dont_write_bytecode = True
from cluster import *


def check_fault(cluster):
    cluster.start_managers()
    cluster.run_cli("service", "create", "--name", "web", "--replicas", 0, "--detach", "--resolve-image", "never", "--image", "nginx")
    cluster.create_manager("m5")
    cluster.run_cli("manager", "join", "cluster.trust", *cluster.get_directory_flags("m5"))
    cluster.start_manager("m5")
    replacement = subprocess.Popen([cluster.binary, "manager", "replace", "m2", "m5.identity", "--recovery-key", "recovery.key", "--wait-timeout", "30s"],
                                   env=dict(os.environ, QUORATE_CONFIG=cluster.config), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert any("staged the manager set" in line for line in replacement.stdout), "the manager set was not staged"
    if IS_CONTROL:
        replacement.wait()
        time.sleep(2)
    cluster.kill_process("m5")
    assert wait_until(lambda: all("entered an epoch" in read_file(f"{name}.log") for name in ("m1", "m4")), 20, 0.005), "the reconfiguration did not commit"
    cluster.kill_process("m3")
    replacement.kill()
    cluster.kill_process("m2")
    for attempt in range(2):
        time.sleep(4)
        started_at = time.monotonic()
        result = cluster.run_cli("backup", "create", "--without-quorum", "--timeout", "3s", "cluster.backup", check=False)
        print(f"exit code {result.returncode} after {time.monotonic() - started_at:.0f} s: {result.stderr}")
        if result.returncode == 0:
            cluster.managers = ["m1", "m2", "m3", "m4"]
            cluster.restore_backup("cluster.backup")
            return "web" not in cluster.run_cli("service", "ls").stdout, f"attempt {attempt + 1} of the salvage succeeded, and was restored"
        cluster.kill_process("m1", "m4")
        cluster.start_manager("m1")
        cluster.start_manager("m4")
    return True, "the salvage failed, also after a restart of both survivors"


run_reproduction(check_fault, timeout=420)
