"""meshdb processes on loopback, with a TCP proxy before each sync port, and recording clients for SQL, HTTP and commands."""
import contextlib
import http.client
import json
import os
import socket
import subprocess
import threading
import time
from pathlib import Path
from typing import Any, Callable, Optional

import pymysql  # type: ignore[import]

from audit_record import Entry, Recorder

HOST = "127.0.0.1"
TIMEOUT_SECONDS = 240


class RequestError(Exception):
    """A failed request. `code` is the SQL error number, the HTTP status, a command's exit status, or 2013 for a lost connection."""

    def __init__(self, code: int, message: str) -> None:
        super().__init__(code, message)
        self.code, self.message = code, message


def wait_until(condition: Callable[[], bool], timeout_seconds: float = TIMEOUT_SECONDS) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(RequestError):
            if condition():
                return True
        time.sleep(0.5)
    return False


class Node:
    def __init__(self, binary: Path, output_directory: Path, recorder: Recorder, name: str, first_port: int,
                 home: Optional["Node"], scope: Optional[str], is_encrypted: bool) -> None:
        self.binary, self.recorder, self.name, self.home, self.scope = binary, recorder, name, home, scope
        self.is_server = name.startswith("server")
        self.directory = output_directory / name
        self.key_flags = ["--key-file", str(output_directory / f"{name}.key")] if is_encrypted else []
        self.sql_port, self.http_port, self.sync_port, self.proxy_port = range(first_port, first_port + 4)
        self.process: Optional[subprocess.Popen[bytes]] = None
        # Incremented whenever a fault replaces or damages the directory.
        self.disk_generation = 0

    def run_command(self, command: str, *arguments: str) -> str:
        command_line = [str(self.binary), *command.split(), "--data", str(self.directory), *self.key_flags, *arguments]
        start = time.time()
        result = subprocess.run(command_line, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, stdin=subprocess.DEVNULL)
        self.recorder.append_entry("command", node=self.name, start=start, arguments=command_line[1:], status=result.returncode,
                                   stdout=result.stdout, stderr=result.stderr)
        if result.returncode:
            raise RequestError(result.returncode, f"{command} on {self.name}: {result.stderr}")
        return result.stdout

    def verify_files(self) -> None:
        """Run `verify`. The checker judges whether a fault explains a photo that a server has lost."""
        try:
            self.run_command("verify")
        except RequestError as error:
            if "is incomplete (this server lacks" not in error.message:
                raise

    def join_cluster(self, administrator: "Node") -> None:
        flags = ["--admin"] if self.is_server else ["--scope", self.scope] if self.scope else []
        invitation = administrator.run_command("invite", "--name", self.name, *flags).strip()
        self.run_command("join", "--invite", invitation, "--peer", f"{HOST}:{administrator.sync_port}")

    def start_process(self) -> None:
        flags = ["--advertise", f"{HOST}:{self.proxy_port}"] if self.is_server else []
        if self.home:
            flags += ["--peer", f"{HOST}:{self.home.proxy_port}"]
        with open(f"{self.directory}.log", "a") as log:
            self.process = subprocess.Popen(
                [str(self.binary), "serve", "--data", str(self.directory), "--sql-listen", f"{HOST}:{self.sql_port}", "--http-listen",
                 f"{HOST}:{self.http_port}", "--sync-listen", f"{HOST}:{self.sync_port}", "--cache-mib", "48", "--exit-on-stdin-close",
                 *self.key_flags, *flags], stdin=subprocess.PIPE, stdout=log, stderr=log)

    def kill_process(self) -> None:
        process, self.process = self.process, None
        if process:
            if process.poll() is not None:
                self.recorder.append_entry("failure", message=f"{self.name} exited by itself with status {process.returncode}")
            process.kill()
            process.communicate()

    def read_token(self) -> str:
        return (self.directory / "token").read_text().strip()

    def send_request(self, method: str, path: str, body: Entry | bytes | None = None) -> Entry:
        """Return the decoded response. That of a bundle's download has its bytes in `content`."""
        start = time.time()
        content_type = "application/octet-stream" if isinstance(body, bytes) else "application/json"
        try:
            with contextlib.closing(http.client.HTTPConnection(HOST, self.http_port, timeout=TIMEOUT_SECONDS)) as connection:
                connection.request(method, f"/api/v1/{path}", json.dumps(body) if isinstance(body, dict) else body,
                                   {"Authorization": f"Bearer {self.read_token()}", "Content-Type": content_type})
                response = connection.getresponse()
                status = response.status
                result = {"content": response.read()} if status == 200 and path.endswith("/bundle") else json.load(response)
        except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
            status, result = 2013, {"error": str(error)}
        self.recorder.append_entry("http", node=self.name, start=start, method=method, path=path, body=body, status=status, response=result)
        if status >= 300:
            raise RequestError(status, json.dumps(result))
        return dict(result)

    def is_ready(self) -> bool:
        """Also restart a process that has exited, which kill_process records as a failure."""
        if self.process and self.process.poll() is not None:
            self.kill_process()
            self.start_process()
        return bool(self.send_request("GET", "status")["ready"])

    def has_socket(self, inode: str) -> bool:
        process = self.process
        for descriptor in Path(f"/proc/{process.pid}/fd").glob("*") if process else ():
            with contextlib.suppress(OSError):
                if os.readlink(descriptor) == f"socket:[{inode}]":
                    return True
        return False


class Connection:
    """One SQL connection. It ends with its node's process, so its `disk_generation` is constant."""

    def __init__(self, node: Node, database: str = "main") -> None:
        self.node, self.last_insert_id = node, 0
        try:
            self.connection = pymysql.connect(host=HOST, port=node.sql_port, user="root", password=node.read_token(), database=database,
                                              autocommit=True, connect_timeout=TIMEOUT_SECONDS, read_timeout=TIMEOUT_SECONDS)
        except (OSError, pymysql.Error) as error:
            node.recorder.append_entry("connect", node=node.name, error=str(error))
            raise RequestError(2013, str(error)) from error
        self.disk_generation = node.disk_generation

    def __enter__(self) -> "Connection":
        return self

    def __exit__(self, *exception: object) -> None:
        with contextlib.suppress(pymysql.Error):
            self.connection.close()

    def run_query(self, statement: str, *parameters: Any) -> list[list[Any]]:
        request = {"node": self.node.name, "start": time.time(), "statement": statement, "parameters": parameters}
        try:
            with self.connection.cursor() as cursor:
                cursor.execute(statement, parameters or None)
                rows, self.last_insert_id = [list(row) for row in cursor.fetchall()], cursor.lastrowid
        except pymysql.Error as error:
            code = error.args[0] if isinstance(error.args[0], int) and 0 < error.args[0] != 2006 else 2013
            self.node.recorder.append_entry("sql", **request, code=code, error=str(error.args[-1]))
            raise RequestError(code, str(error.args[-1])) from error
        self.node.recorder.append_entry("sql", **request, rows=rows)
        return rows


class Network:
    """Forwards each server's advertised port to its sync port, except between the pairs of nodes in `cuts`."""

    def __init__(self, nodes: list[Node]) -> None:
        self.nodes = nodes
        # For each fault's name, its pairs of node names, and whether it stalls their connections instead of closing them.
        self.cuts: dict[str, tuple[set[frozenset[str]], bool]] = {}
        for node in nodes:
            if node.is_server:
                listener = socket.create_server((HOST, node.proxy_port))
                threading.Thread(target=self.accept_connections, args=(listener, node), daemon=True).start()

    def accept_connections(self, listener: socket.socket, target: Node) -> None:
        while True:
            client, (_, client_port) = listener.accept()
            threading.Thread(target=self.serve_connection, args=(client, client_port, target), daemon=True).start()

    def find_dialler(self, client_port: int, target: Node) -> Node:
        with open("/proc/net/tcp") as table:
            for line in table:
                fields = line.split()
                if fields[1].endswith(f":{client_port:04X}") and fields[2].endswith(f":{target.proxy_port:04X}"):
                    for node in self.nodes:
                        if node.has_socket(fields[9]):
                            return node
        raise ConnectionError(f"no node has client_port={client_port}")

    def serve_connection(self, client: socket.socket, client_port: int, target: Node) -> None:
        with client, contextlib.suppress(OSError):
            pair = frozenset((self.find_dialler(client_port, target).name, target.name))
            with socket.create_connection((HOST, target.sync_port)) as upstream:
                responder = threading.Thread(target=self.forward_bytes, args=(upstream, client, pair), daemon=True)
                responder.start()
                self.forward_bytes(client, upstream, pair)
                responder.join()

    def forward_bytes(self, source: socket.socket, destination: socket.socket, pair: frozenset[str]) -> None:
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                while stalls := [is_silent for pairs, is_silent in list(self.cuts.values()) if pair in pairs]:
                    if not all(stalls):
                        raise ConnectionError(f"the link {sorted(pair)} is cut")
                    time.sleep(0.2)
                destination.sendall(data)
        for endpoint in (source, destination):
            with contextlib.suppress(OSError):
                endpoint.shutdown(socket.SHUT_RDWR)
