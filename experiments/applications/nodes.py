"""meshdb nodes and application servers on loopback."""
import contextlib
import json
import os
import signal
import socket
import subprocess
import time
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

TIMEOUT_SECONDS = 300
HOST = "127.0.0.1"
DATABASE = "application"
SQL_USER = "application"
PASSWORD = "loopback-only-2f9c"

Command = Sequence[str | Path]


def run_program(command: Command, directory: Path | None = None, environment: Mapping[str, str] = {}, input_text: str = "") -> str:
    """Return the standard output of command, or raise RuntimeError with its output if it fails."""
    result = subprocess.run(command, cwd=directory, env={**os.environ, **environment}, input=input_text,
                            capture_output=True, text=True, errors="replace", timeout=TIMEOUT_SECONDS)
    if result.returncode:
        raise RuntimeError(f"{command[0]} {command[1]} exited with {result.returncode}:\n{result.stdout[-2000:]}\n{result.stderr[:4000]}")
    return result.stdout.strip()


def is_listening(port: int) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex((HOST, port)) == 0


class Node:
    """A meshdb node, and the directory and HTTP port of the application instance that uses it."""

    def __init__(self, name: str, binary: Path, output_directory: Path, ports: Iterator[int], processes: contextlib.ExitStack) -> None:
        self.name, self.binary, self.processes = name, binary, processes
        self.directory = output_directory / name
        self.directory.mkdir(parents=True)
        self.sql_port, self.api_port, self.sync_port, self.application_port = (next(ports) for _ in range(4))
        self.application_url = f"http://{HOST}:{self.application_port}"

    def run_command(self, command: str, *arguments: str) -> str:
        return run_program([self.binary, command, "--data", self.directory / "data", *arguments])

    def run_sql(self, statement: str) -> list[list[Any]]:
        return list(json.loads(self.run_command("sql", "--database", DATABASE, "--json", statement)).get("rows") or [])

    def start_server(self, command: Command, port: int, directory: Path | None = None, environment: Mapping[str, str] = {}) -> None:
        """Start command, and wait until it listens on port. It runs until self.processes closes."""
        if is_listening(port):
            raise RuntimeError(f"port {port} is in use; pass another --first-port")
        log_path = self.directory / f"{Path(command[0]).name}.log"
        with log_path.open("a") as log:
            process = subprocess.Popen(command, cwd=directory, env={**os.environ, **environment}, stdin=subprocess.DEVNULL,
                                       stdout=log, stderr=log, start_new_session=True)
        self.processes.callback(stop_process_group, process)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while process.poll() is None and time.monotonic() < deadline:
            if is_listening(port):
                return
            time.sleep(0.05)
        raise RuntimeError(f"{command[0]} does not listen on port {port}; see {log_path}")

    def start_node(self) -> None:
        """Start meshdb without peers, so that it is disconnected between calls of sync_with."""
        self.start_server([self.binary, "serve", "--data", self.directory / "data", "--sql-listen", f"{HOST}:{self.sql_port}",
                           "--http-listen", f"{HOST}:{self.api_port}", "--sync-listen", f"{HOST}:{self.sync_port}"], self.sql_port)

    def create_cluster(self, database_options: str = "") -> None:
        self.run_command("init", "--name", self.name)
        self.run_command("sql", f"CREATE DATABASE {DATABASE} {database_options}; CREATE USER {SQL_USER} IDENTIFIED BY '{PASSWORD}';"
                                f"GRANT ALL ON {DATABASE}.* TO {SQL_USER}")
        self.start_node()

    def join_cluster(self, server: "Node") -> None:
        self.run_command("join", "--invite", server.run_command("invite", "--name", self.name), "--peer", f"{HOST}:{server.sync_port}")
        self.start_node()

    def sync_with(self, peer: "Node") -> None:
        self.run_command("sync", "--peer", f"{HOST}:{peer.sync_port}")

    def read_replicated_rows(self) -> dict[str, list[str]]:
        tables = self.run_sql("SELECT table_name FROM information_schema.tables WHERE table_schema = DATABASE()"
                              " AND table_type = 'BASE TABLE' AND table_comment NOT LIKE '%mesh:local'")
        return {table: sorted(map(json.dumps, self.run_sql(f"SELECT * FROM `{table}`"))) for [table] in tables}


def stop_process_group(process: subprocess.Popen[bytes]) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGTERM)
    process.wait()
