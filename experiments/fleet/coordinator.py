"""Serves files, barriers and a convergence test to the machines of a fleet run. It executes nothing.

Usage: coordinator.py DIRECTORY HOST PORT. It has no authentication, so run it on a private test network only.
"""

import http.server
import json
import os
import pathlib
import shutil
import sys
import threading
import time
from typing import Any

Samples = dict[str, dict[str, Any]]

BARRIER_TIMEOUT_SECONDS = 400

lock = threading.Lock()
barriers: dict[str, threading.Barrier] = {}
samples_by_label: dict[str, Samples] = {}
converged_labels: set[str] = set()


def wait_at_barrier(label: str, machine_count: int) -> str:
    with lock:
        barrier = barriers.setdefault(label, threading.Barrier(machine_count))
    barrier.wait(BARRIER_TIMEOUT_SECONDS)
    return str(time.time())


def add_samples(label: str, node_count: int, samples: Samples) -> bool:
    """Stores samples by node name, and returns whether node_count nodes have had one commit set."""
    with lock:
        known = samples_by_label.setdefault(label, {})
        if label not in converged_labels:
            known.update(samples)
            if len(known) == node_count and len({sample["commit_set"] for sample in known.values()}) == 1:
                converged_labels.add(label)
        return label in converged_labels


class Handler(http.server.SimpleHTTPRequestHandler):
    # Under HTTP/1.0, curl waits a second for "100 Continue" before each upload.
    protocol_version = "HTTP/1.1"

    def read_body(self) -> bytes:
        return self.rfile.read(int(self.headers.get("Content-Length", 0)))

    def send_text(self, text: str) -> None:
        self.send_response(200)
        self.send_header("Content-Length", str(len(text.encode())))
        self.end_headers()
        self.wfile.write(text.encode())

    def do_PUT(self) -> None:
        path = pathlib.Path(self.translate_path(self.path))
        path.parent.mkdir(parents=True, exist_ok=True)
        temporary_path = path.with_name(path.name + ".partial")
        temporary_path.write_bytes(self.read_body())
        shutil.move(temporary_path, path)
        self.send_text("")

    def do_POST(self) -> None:
        _, kind, label, count = self.path.split("/")
        if kind == "barrier":
            self.send_text(wait_at_barrier(label, int(count)))
        elif kind == "samples":
            self.send_text(json.dumps(add_samples(label, int(count), json.loads(self.read_body()))))
        else:
            with lock:
                text = json.dumps(samples_by_label.get(label, {}))
            self.send_text(text)

    def log_message(self, format: str, *arguments: Any) -> None:
        pass


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 4096


os.chdir(sys.argv[1])
Server((sys.argv[2], int(sys.argv[3])), Handler).serve_forever()
