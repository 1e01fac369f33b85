#!/usr/bin/env python3
"""TOOL-11: QuorateServiceDown does not fire for a global service whose eligible workers are all down. It needs promtool.

The script scrapes the real gateway once the service has no ready replica, and has promtool evaluate the checkout's rules on 20 minutes of
those values. CONTROL=1 makes the service replicated.
"""
import sys
sys.dont_write_bytecode = True
from cluster import *

os.environ.setdefault("ALERT_RULES", os.path.abspath("packaging/prometheus/alerts.yml"))
TOKEN = "0123456789abcdef" * 3


def scrape_gateway():
    request = urllib.request.Request("http://127.0.0.1:7480/v1/prometheus/metrics", headers={"Authorization": f"Bearer {TOKEN}"})
    lines = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10).read().decode().splitlines()
    return dict(line.rsplit(" ", 1) for line in lines if line.startswith("quorate_service"))


def check_fault(cluster):
    assert shutil.which("promtool") and os.path.exists(os.environ["ALERT_RULES"]), "promtool or alerts.yml is missing"
    cluster.start_managers()
    cluster.start_workers(3)
    cluster.run_cli("node", "update", "--label-add", "role=edge", "w3")
    cluster.run_cli("service", "create", "--name", "proxy", "--mode", "replicated" if IS_CONTROL else "global",
                    "--constraint", "node.labels.role==edge", "image", "sleep", 900)
    write_file("gateway.token", TOKEN)
    os.chmod("gateway.token", 0o600)
    cluster.start_process("gateway", "gateway", "--read-only", "--token-file", "gateway.token")
    cluster.kill_process("w3")
    for task in cluster.list_task_processes():
        os.killpg(task.pid, signal.SIGKILL)
    time.sleep(30)

    samples = scrape_gateway()
    series = [{"series": name.replace("{", '{job="quorate-gateway",instance="gateway",'), "values": f"{value}x80"} for name, value in samples.items()]
    check = {"expr": 'count(ALERTS{alertname="QuorateServiceDown",alertstate="firing"})', "eval_time": "20m", "exp_samples": [{"labels": "{}", "value": 1}]}
    write_file("test.yml", json.dumps({"rule_files": [os.environ["ALERT_RULES"]], "tests": [{"interval": "15s", "input_series": series, "promql_expr_test": [check]}]}))
    result = subprocess.run(["promtool", "test", "rules", "test.yml"], capture_output=True, text=True)
    assert result.returncode == 0 or "got: nil" in result.stdout + result.stderr, result.stdout + result.stderr
    return result.returncode != 0, f"QuorateServiceDown {'does not fire' if result.returncode else 'fires'} for {samples}"


run_reproduction(check_fault)
