"""Nodes, a MySQL client and assertions for the Python cases. sys.argv[1] is the path of the meshdb binary."""

import atexit
import hashlib
import http.client
import json
import os
import random
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable, Iterable
from typing import Any, NoReturn

if len(sys.argv) != 2:
    print(f"usage: {sys.argv[0]} BINARY", file=sys.stderr)
    sys.exit(2)
BINARY = os.path.abspath(sys.argv[1])
ROOT_DIRECTORY = tempfile.mkdtemp(prefix="meshdb-case-")
IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
FIRST_PORT = int(os.environ.get("CASE_FIRST_PORT", 24000))
PORT_COUNT = int(os.environ.get("CASE_PORT_COUNT", 1000))
NODES = []
DROP_PATTERN = re.compile(r"DROP (TABLE|DATABASE)|ALTER TABLE .*\bDROP\b|CALL mesh_set_local", re.DOTALL)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))


@atexit.register
def remove_nodes() -> None:
    for node in NODES:
        node.stop_process(signal.SIGKILL)
    shutil.rmtree(ROOT_DIRECTORY, ignore_errors=True)


def exit_with_setup_error(*exception: Any) -> NoReturn:
    traceback.print_exception(*exception)
    remove_nodes()
    os._exit(2)


sys.excepthook = exit_with_setup_error


def print_line(*values: object) -> None:
    print(*values, flush=True)


def find_free_port() -> int:
    while True:
        port = FIRST_PORT + random.SystemRandom().randrange(PORT_COUNT)
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
                return port
            except OSError:
                pass


class SqlError(Exception):
    pass


class Connection:
    def __init__(self, port: int, password: str, timeout: float = 600) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb")
        greeting = self.read_packet()
        offset = greeting.index(0, 1) + 5
        salt = greeting[offset : offset + 8] + greeting[offset + 27 : offset + 39]
        digest = hashlib.sha1(password.encode()).digest()
        mask = hashlib.sha1(salt + hashlib.sha1(digest).digest()).digest()
        response = bytes(a ^ b for a, b in zip(digest, mask))
        self.write_packet(struct.pack("<IIB23x", 0xAA209, 1 << 30, 255) + b"root\0\x14" + response + b"main\0mysql_native_password\0", 1)
        self.read_packet()

    def write_packet(self, payload: bytes, sequence: int) -> None:
        for offset in range(0, len(payload) + 1, 0xFFFFFF):
            part = payload[offset : offset + 0xFFFFFF]
            self.socket.sendall(len(part).to_bytes(3, "little") + bytes([sequence]) + part)
            sequence += 1

    def read_packet(self) -> bytes:
        payload = b""
        while True:
            header = self.reader.read(4)
            if len(header) < 4:
                raise ConnectionError("the server closed the connection")
            length = int.from_bytes(header[:3], "little")
            payload += self.reader.read(length)
            if length < 0xFFFFFF:
                break
        if payload[:1] == b"\xff":
            raise SqlError(int.from_bytes(payload[1:3], "little"), payload[9:400].decode(errors="replace"))
        return payload

    @staticmethod
    def read_length(packet: bytes, offset: int) -> tuple[int | None, int]:
        first = packet[offset]
        if first <= 251:
            return (None if first == 251 else first), offset + 1
        size = {252: 2, 253: 3, 254: 8}[first]
        return int.from_bytes(packet[offset + 1 : offset + 1 + size], "little"), offset + 1 + size

    def run_query(self, statement: str) -> Any:
        """Return the result rows as lists of strings, or the affected row count. Unless the script has set a cutoff, a drop covers all that the node holds."""
        if DROP_PATTERN.match(statement) and self.run_query("SHOW GLOBAL VARIABLES LIKE 'mesh_drop_cutoff'") == [["mesh_drop_cutoff", ""]]:
            self.run_query("SET mesh_drop_cutoff = 'now'")
        self.write_packet(b"\x03" + statement.encode(), 0)
        packet = self.read_packet()
        if packet[0] == 0:
            return self.read_length(packet, 1)[0]
        for _ in range(self.read_length(packet, 0)[0] + 1):
            self.read_packet()
        rows = []
        while True:
            packet = self.read_packet()
            if packet[0] == 254 and len(packet) < 9:
                if packet[3] & 0x8:  # SERVER_MORE_RESULTS_EXISTS: an OK packet follows the rows of a CALL.
                    self.read_packet()
                return rows
            row, offset = [], 0
            while offset < len(packet):
                length, offset = self.read_length(packet, offset)
                row.append(None if length is None else packet[offset : offset + length].decode(errors="replace"))
                offset += length or 0
            rows.append(row)

    def close_socket(self) -> None:
        self.reader.close()
        self.socket.close()


class Node:
    """A data directory and its `serve` process, which is killed when its RSS exceeds rss_limit_mb."""

    def __init__(
        self,
        name: str,
        inviter: "Node | None" = None,
        flags: Iterable[str] = (),
        rss_limit_mb: int = 5000,
        directory_name: str | None = None,
    ) -> None:
        self.name, self.flags, self.rss_limit_mb, self.process = name, list(flags), rss_limit_mb, None
        self.directory = os.path.join(ROOT_DIRECTORY, directory_name or name)
        self.peak_rss_mb, self.exceeded_rss_limit = 0, False
        NODES.append(self)
        if inviter:
            invitation = inviter.run_command("invite", "--name", name).stdout.strip()
            result = self.run_command("join", "--invite", invitation, "--peer", inviter.sync_address)
        else:
            result = self.run_command("init", "--name", name)
        if result.returncode:
            raise RuntimeError(f"creating node {name} failed: {result.stderr}")
        self.start_process()

    def run_command(self, command: str, *arguments: str, timeout: float = 300) -> subprocess.CompletedProcess[str]:
        command_line = [BINARY, *command.split(), "--data", self.directory, *arguments]
        try:
            return subprocess.run(command_line, capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(command_line, 124, "", f"timeout after {timeout} s")

    def start_process(self, *flags: str) -> None:
        self.sql_port, self.http_port, sync_port = find_free_port(), find_free_port(), find_free_port()
        self.sync_address = f"127.0.0.1:{sync_port}"
        self.process = subprocess.Popen(
            [
                BINARY,
                "serve",
                "--data",
                self.directory,
                "--sql-listen",
                f"127.0.0.1:{self.sql_port}",
                "--http-listen",
                f"127.0.0.1:{self.http_port}",
                "--sync-listen",
                self.sync_address,
                "--exit-on-stdin-close",
                *self.flags,
                *flags,
            ],
            stdin=subprocess.PIPE,
            stderr=open(self.directory + ".log", "w"),
        )
        threading.Thread(target=self.monitor_rss, args=(self.process,), daemon=True).start()
        deadline = time.monotonic() + 60
        while self.process.poll() is None:
            if time.monotonic() > deadline:
                raise RuntimeError(f"node {self.name} answered no SQL: timeout=60s")
            try:
                if str(self.sql_port) in self.read_log():
                    self.token = open(self.directory + "/token").read().strip()
                    self.run_query = self.open_connection().run_query
                    self.run_query("SELECT 1")
                    return
            except (OSError, SqlError):
                pass
            time.sleep(0.02)
        if "already in use" in self.read_log():
            return self.start_process(*flags)
        raise RuntimeError(f"serve exited with status {self.process.returncode}: {self.read_log()[-700:]}")

    def monitor_rss(self, process: subprocess.Popen[bytes]) -> None:
        while process.returncode is None:
            try:
                rss_mb = int(open(f"/proc/{process.pid}/statm").read().split()[1]) // 256
            except (OSError, IndexError):
                return
            self.peak_rss_mb = max(self.peak_rss_mb, rss_mb)
            if rss_mb > self.rss_limit_mb:
                print_line(f"{self.name}: RSS {rss_mb} MB exceeds rss_limit_mb={self.rss_limit_mb}; sending SIGKILL")
                self.exceeded_rss_limit = True
                return process.kill()
            time.sleep(0.05)

    def stop_process(self, signal_number: int = signal.SIGTERM) -> None:
        if self.process and self.process.poll() is None:
            self.process.send_signal(signal_number)
            self.process.wait()

    def open_connection(self, timeout: float = 600) -> Connection:
        return Connection(self.sql_port, self.token, timeout)

    def read_log(self) -> str:
        return open(self.directory + ".log").read()

    def get_cpu_seconds(self) -> float:
        try:
            fields = open(f"/proc/{self.process.pid}/stat").read().split()
        except OSError:
            return 0
        return (int(fields[13]) + int(fields[14])) / 100

    def commit_statements(self, *statements: str) -> str:
        """Run statements in order and return the ID of the last commit."""
        for statement in statements:
            self.run_query(statement)
        return self.get_value("SELECT mesh_last_commit()")

    def set_drop_cutoff(self) -> None:
        """Make each later drop list the writes from now on, apart from those of its own connection."""
        self.run_query("SET GLOBAL mesh_drop_cutoff = 'now'")

    def get_value(self, query: str) -> Any:
        return self.run_query(query)[0][0]

    def get_json(self, command: str, *arguments: str) -> Any:
        return json.loads(self.run_command(command, "--json", *arguments).stdout)

    def post_request(self, path: str, body: object, token: str | None = None) -> tuple[int, Any]:
        """Return the status and the decoded body of POST /api/v1/path."""
        connection = http.client.HTTPConnection("127.0.0.1", self.http_port, timeout=60)
        headers = {"Content-Type": "application/json", **({"Authorization": f"Bearer {token}"} if token else {})}
        connection.request("POST", f"/api/v1/{path}", json.dumps(body), headers)
        response = connection.getresponse()
        return response.status, json.load(response)

    def sync_with(self, peer: "Node", timeout: float = 300) -> tuple[int, str]:
        result = self.run_command("sync", "--peer", peer.sync_address, timeout=timeout)
        return result.returncode, (result.stdout + result.stderr).strip()

    def insert_rows(self, table: str, row_count: int, format_row: Callable[[int], str], first_id: int = 0, batch_size: int = 50000) -> None:
        """Import row_count CSV records; format_row(id) returns one record and table is 'name:column,column'."""
        name, header = table.split(":")
        path = self.directory + ".csv"
        for start in range(first_id, first_id + row_count, batch_size):
            with open(path, "w") as file:
                file.write(header + "\n" + "\n".join(map(format_row, range(start, min(start + batch_size, first_id + row_count)))) + "\n")
            result = self.run_command("import", name, path)
            if result.returncode:
                raise RuntimeError(f"import into {name} failed: {result.stderr}")

    def measure_query(self, statement: str) -> Any:
        return measure_call(f"{self.name}: {statement[:90]}", lambda: self.run_query(statement))


def measure_call(label: str, function: Callable[[], Any]) -> Any:
    """Print the wall time of function, and the CPU seconds and peak RSS of each running node. Return its result or exception."""
    nodes = [node for node in NODES if node.process and node.process.poll() is None]
    cpu_starts, start = [node.get_cpu_seconds() for node in nodes], time.monotonic()
    for node in nodes:
        node.peak_rss_mb = 0
    try:
        result = function()
    except (SqlError, OSError, RuntimeError) as error:
        result = error
    for node, cpu_start in zip(nodes, cpu_starts):
        node.last_cpu_seconds = node.get_cpu_seconds() - cpu_start
    usage = ", ".join(f"{node.name} {node.last_cpu_seconds:.2f} CPU s {node.peak_rss_mb} MB" for node in nodes)
    text = (result.returncode, result.stdout[:200], result.stderr) if isinstance(result, subprocess.CompletedProcess) else result
    print_line(f"{label}: {time.monotonic() - start:.2f} s [{usage}] -> {repr(text)[:400]}")
    return result


def create_cluster(node_count: int, *statements: str) -> list[Node]:
    """Return node_count nodes, named a, b, ..., that hold the result of statements. They sync only in sync_nodes."""
    founder = Node("a")
    for statement in statements:
        founder.run_query(statement)
    return [founder] + [Node(chr(ord("a") + index), founder) for index in range(1, node_count)]


def sync_nodes(*nodes: Node) -> None:
    """Sync adjacent nodes, forwards and then backwards, so that all hold the same commits."""
    pairs = list(zip(nodes, nodes[1:]))
    for node, peer in pairs + pairs[-2::-1]:
        exit_status, output = node.sync_with(peer)
        if exit_status:
            raise RuntimeError(f"sync of {node.name} with {peer.name} failed: {output}")


def report_result(is_correct: bool, expected: object, actual: object) -> NoReturn:
    """Print expected and actual, then exit with status 0 if is_correct and 1 otherwise."""
    print_line(f"expected {expected}; got {actual}")
    sys.exit(0 if is_correct else 1)


def assert_rows_or_conflict(node: Node, query: str, *accepted_results: object) -> NoReturn:
    """Exit with status 0 if query returns one of accepted_results on node or a conflict is open, and 1 otherwise."""
    rows, conflict_count = node.run_query(query), int(node.get_value("SELECT COUNT(*) FROM mesh_conflicts"))
    expected = " or ".join(map(str, accepted_results))
    report_result(
        rows in accepted_results or conflict_count > 0,
        f"{expected} or conflict_count>0 for {query}",
        f"{rows}, conflict_count={conflict_count}",
    )
