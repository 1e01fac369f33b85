#!/usr/bin/env python3
"""CLIENT-13: a command that is sent just after two managers have failed is not refused. It ends as unknown, and applies when they return,
after its deadline of 1 minute. Its event has the time before the outage.

The two followers stop without closing their connections, as in a power failure. CONTROL=1 sends the command 10 s after the failure.
"""
import sys
sys.dont_write_bytecode = True
from cluster import *

OUTAGE_SECONDS = int(os.environ.get("OUTAGE_SECONDS", 90))
SEND_DELAY_SECONDS = 10 if IS_CONTROL else float(os.environ.get("SEND_DELAY_SECONDS", 0.005))


def check_fault(cluster):
    cluster.start_managers()
    cluster.start_workers(1)
    cluster.start_gateway()
    cluster.run_cli("service", "create", "--name", "web", "--no-resolve-image", IMAGE, "sleep", 100000)
    assert cluster.send_request("POST", "/v1/services/web/scale", {"replicas": 3})[0] == 200
    time.sleep(2)
    failed_managers = cluster.list_followers()[:2]
    cluster.signal_process(signal.SIGSTOP, *failed_managers)
    failure_time = time.time()
    time.sleep(SEND_DELAY_SECONDS)
    send_time = time.time()
    status, response = cluster.send_request("DELETE", "/v1/services/web")
    print(f"after {time.time() - send_time:.0f} s: status {status}, {response}")
    assert status in (503, 504), f"the command has the status {status} without a quorum"
    cluster.kill_process("gateway", *failed_managers)
    time.sleep(failure_time + OUTAGE_SECONDS - time.time())
    assert len(cluster.list_task_processes("web")) == 3, "the tasks have changed during the outage"

    command_age = time.time() - send_time
    for name in failed_managers:
        cluster.start_manager(name)
    cluster.wait_for_managers(*cluster.managers)
    has_applied = wait_until(lambda: not cluster.list_task_processes("web"), 15)
    print(time.strftime("now: %FT%TZ\n", time.gmtime()) + cluster.run_cli("events", "--action", "service.remove").stdout)
    result = f"applied {command_age:.0f} s after it was sent, and stopped all tasks" if has_applied else "did not apply"
    return has_applied, f"a removal with the outcome {response['outcome']}, whose client has exited, {result}"


run_reproduction(check_fault, timeout=OUTAGE_SECONDS + 120)
