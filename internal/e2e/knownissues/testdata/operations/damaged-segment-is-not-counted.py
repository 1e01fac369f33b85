#!/usr/bin/env python3
"""LOSS-26: a damaged event segment is not counted as missing, so the documented check before a wipe passes, and the events are lost.

One byte of a segment of m4 is changed while m4 is stopped. m4 starts and reports 0 missing segments. The data directories of the other three
are then wiped, which "Losing a disk" permits. CONTROL=1 deletes the segment instead, which m4 detects and repairs.
"""
from common import *


def count_missing_segments(cluster, name):
    return next(line.split()[1] for line in cluster.get_manager_page(name, "metrics")[1].splitlines() if line.startswith("quorate_manager_missing_event_segments"))


def check_fault(cluster):
    cluster.start_managers()
    cluster.start_process("w1", "worker", "--name", "w1", "--data-dir", "w1", "--join-file", "token", "--driver", "memory", "--address", "127.0.0.1")
    assert wait_until(cluster.list_ready_workers)
    cluster.run_cli("service", "create", "--name", "web", "--replicas", 0, "image")
    for _ in range(12):
        cluster.run_cli("service", "scale", "web=4000")
        cluster.run_cli("service", "scale", "web=0")
        if glob.glob("m4/data/events/*.segment"):
            break
    advance_snapshots(cluster, 40)
    cluster.stop_process("m4")
    path = sorted(glob.glob("m4/data/events/*.segment"))[0]
    content = bytearray(open(path, "rb").read())
    content[len(content) // 2] ^= 1
    open(path, "wb").write(content)
    if IS_CONTROL:
        os.remove(path)
    cluster.start_manager("m4")
    cluster.wait_for_managers("m4")
    time.sleep(25)
    missing_count = count_missing_segments(cluster, "m4")
    assert missing_count == "0", "m4 has not repaired its archive"
    cluster.stop_process("m1", "m2", "m3")
    for name in ["m1", "m2", "m3"]:
        shutil.rmtree(f"{name}/data")
        cluster.start_manager(name)
    cluster.wait_for_managers(*cluster.managers)
    time.sleep(25)
    holders = glob.glob(f"m?/data/events/{os.path.basename(path)}")
    counts = [count_missing_segments(cluster, name) for name in cluster.managers]
    return not holders, f"m4 reported {missing_count} missing segments before the wipe; afterwards: missing {counts}, copies {holders}"


run_reproduction(check_fault, timeout=300)
