"""Polls this machine's nodes until the whole fleet has one commit set, or prints the figures of that wait.

Usage: convergence.py watch COORDINATOR_URL LABEL FLEET_SIZE START_TIME TIMEOUT NODE...
       convergence.py print COORDINATOR_URL LABEL
NODE is as for "meshbench fleet load". Peak memory counts from the start of the process.
"""

import json
import pathlib
import re
import sys
import time
import urllib.request
from typing import Any

Sample = dict[str, Any]
STATUS_KEYS = ("commit_set", "commit_count", "row_count", "open_conflicts", "bytes_received", "duplicate_commits_received")
POLL_SECONDS = 0.2
REPORT_SECONDS = 1


def post_json(url: str, body: dict[str, Sample]) -> Any:
    return json.load(urllib.request.urlopen(url, json.dumps(body).encode(), timeout=60))


def read_sample(node: str) -> tuple[str, Sample]:
    name, _, url, token_file, process_id = node.split(",")
    request = urllib.request.Request(url + "/api/v1/status", headers={"Authorization": "Bearer " + pathlib.Path(token_file).read_text()})
    status = json.load(urllib.request.urlopen(request, timeout=30))
    sample = {key: status[key] for key in STATUS_KEYS}
    process_status = pathlib.Path(f"/proc/{process_id}/status").read_text()
    sample["peak_memory_mb"] = int(re.findall(r"VmHWM:\s+(\d+)", process_status)[0]) * 1024 // 10**6
    return name, sample


def watch_nodes(url: str, label: str, node_count: str, start_time: str, timeout: str, *nodes: str) -> None:
    samples: dict[str, Sample] = {}
    reported_at = 0.0
    while time.time() < float(start_time) + float(timeout):
        for node in nodes:
            try:
                name, sample = read_sample(node)
            except OSError:
                continue
            previous = samples.get(name, {})
            is_unchanged = previous.get("commit_set") == sample["commit_set"]
            samples[name] = sample | {"seconds": previous["seconds"] if is_unchanged else round(time.time() - float(start_time), 2)}
        if time.time() > reported_at + REPORT_SECONDS:
            reported_at = time.time()
            if post_json(f"{url}/samples/{label}/{node_count}", samples):
                return
        time.sleep(POLL_SECONDS)
    sys.exit(f"{label}: not converged")


def print_figures(url: str, label: str) -> None:
    samples = post_json(f"{url}/figures/{label}/0", {})
    print(f"{label}: {len(samples)} nodes, {len({sample['commit_set'] for sample in samples.values()})} commit sets")
    for role in ("server", "laptop"):
        group = [sample for name, sample in samples.items() if name.startswith(role)]
        for key in sorted(group[0].keys() - {"commit_set"}) if group else ():
            values = sorted(sample[key] for sample in group)
            print(f"  {role} {key}: min {values[0]}, median {values[len(values) // 2]}, max {values[-1]}")


if sys.argv[1] == "watch":
    watch_nodes(*sys.argv[2:])
else:
    print_figures(*sys.argv[2:])
