#!/usr/bin/env python3
"""Scale one Quorate service to its load, through `quorate gateway`.

The load is a number in a file, such as the length of a queue. Replace read_load with a query of your own metrics.
Each decision that sends a command is printed as one line of JSON, with its receipt.
"""

import argparse
import http.client
import json
import math
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path
from typing import Any

# Longer than the gateway's own timeout, so that an unknown outcome arrives with its command ID.
REQUEST_TIMEOUT_SECONDS = 60


class Gateway:
    """A client of the gateway's HTTP interface."""

    def __init__(self, url: str, token: str) -> None:
        self._url = url.rstrip("/")
        self._token = token
        # The token must not reach a proxy that the environment names.
        self._opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def send_request(self, method: str, path: str, body: dict[str, Any] | None = None) -> dict[str, Any]:
        """Return the response document. That of a failed request has the member "error"."""
        request = urllib.request.Request(
            self._url + path,
            method=method,
            data=None if body is None else json.dumps(body).encode(),
            headers={"Authorization": f"Bearer {self._token}", "Content-Type": "application/json"},
        )
        try:
            response = self._opener.open(request, timeout=REQUEST_TIMEOUT_SECONDS)
        except urllib.error.HTTPError as error_response:
            response = error_response
        with response:
            return json.load(response)


def read_load(path: Path) -> float:
    """Return the non-negative number in the file at path."""
    load = float(path.read_text(encoding="utf-8-sig"))
    if not math.isfinite(load) or load < 0:
        raise ValueError(f"{path} holds {load}, expected a finite number of at least 0")
    return load


def scale_once(gateway: Gateway, options: argparse.Namespace) -> None:
    """Set the service's replica count to what the load needs, if it differs."""
    load = read_load(options.load_file)
    replicas = max(options.min_replicas, math.ceil(min(load / options.load_per_replica, options.max_replicas)))
    path = "/v1/services/" + urllib.parse.quote(options.service, safe="")
    reply = gateway.send_request("GET", path)
    if "error" in reply:
        raise RuntimeError(reply["error"])
    current_replicas = reply["service"]["spec"].get("replicas")
    if replicas == current_replicas:
        return
    outcome = gateway.send_request("POST", path + "/scale", {"replicas": replicas})
    # An unknown command may still apply. Later commands through the same gateway apply after it.
    if outcome.get("outcome") == "unknown":
        outcome = gateway.send_request("GET", "/v1/commands/" + outcome["command_id"])
    print(json.dumps({"load": load, "from": current_replicas, "to": replicas, **outcome}), flush=True)
    if "error" in outcome:
        raise RuntimeError(outcome["error"])


def parse_options() -> argparse.Namespace:
    """Return the validated command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("service")
    parser.add_argument("--url", default="http://127.0.0.1:7480", help="the gateway's URL")
    parser.add_argument("--token-file", type=Path, required=True, help="the gateway's --token-file")
    parser.add_argument("--load-file", type=Path, required=True, help="a file that holds the current load")
    parser.add_argument("--load-per-replica", type=float, default=100.0)
    parser.add_argument("--min-replicas", type=int, default=1)
    parser.add_argument("--max-replicas", type=int, default=20)
    parser.add_argument("--interval", type=float, default=5.0, help="seconds between decisions")
    parser.add_argument("--once", action="store_true", help="decide once, and exit with 1 if that fails")
    options = parser.parse_args()
    if not (options.load_per_replica > 0 and options.interval > 0):
        parser.error("--load-per-replica and --interval must be positive")
    if not 0 <= options.min_replicas <= options.max_replicas:
        parser.error("expected 0 <= --min-replicas <= --max-replicas")
    return options


def main() -> int:
    """Run the control loop, and return the exit code."""
    options = parse_options()
    while True:
        exit_code = 0
        try:
            token = options.token_file.read_text(encoding="utf-8-sig").strip()
            scale_once(Gateway(options.url, token), options)
        except (OSError, ValueError, RuntimeError, http.client.HTTPException) as error:
            print(f"cannot scale {options.service!r}: {str(error)!r}", file=sys.stderr)
            exit_code = 1
        if options.once:
            return exit_code
        time.sleep(options.interval)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit(130)
