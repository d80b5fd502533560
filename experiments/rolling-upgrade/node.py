"""A meshdb node on loopback whose executable can be replaced."""
import json
import socket
import subprocess
import time
import urllib.error
import urllib.request

TIMEOUT_SECONDS = 120
HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def wait_until(description, is_done):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waiting until {description}: timeout={TIMEOUT_SECONDS}s")
        time.sleep(0.02)


def reserve_port():
    """Return a bound socket that does not listen, so the node can share its port and no outgoing connection takes it."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return reservation


class Node:
    def __init__(self, name, binary, parent_directory):
        self.name, self.binary, self.process, self.serve_flags = name, binary, None, []
        self.directory, self.log_path = parent_directory / name, parent_directory / f"{name}.log"
        self.reservations = [reserve_port(), reserve_port()]
        self.http_address, self.sync_address = ("%s:%d" % reservation.getsockname() for reservation in self.reservations)

    def try_command(self, command, *arguments):
        return subprocess.run([self.binary, *command.split(), "--data", self.directory, *arguments],
                              capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    def run_command(self, command, *arguments):
        result = self.try_command(command, *arguments)
        if result.returncode:
            raise RuntimeError(f"{self.name}: meshdb {command}: {result.stderr}")
        return result.stdout.strip()

    def launch_process(self):
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen(
                [self.binary, "serve", "--data", self.directory, "--sql-listen", "127.0.0.1:0", "--http-listen", self.http_address,
                 "--sync-listen", self.sync_address, "--exit-on-stdin-close", *self.serve_flags], stdin=subprocess.PIPE, stderr=log)

    def start_process(self):
        self.launch_process()
        wait_until(f"{self.name} is healthy", self.is_healthy)

    def stop_process(self, is_crash=False):
        if self.process:
            (self.process.kill if is_crash else self.process.terminate)()
            self.process.wait()

    def is_healthy(self):
        if self.process.poll() is not None:
            raise RuntimeError(f"{self.name} exited with status {self.process.returncode}; see {self.log_path}")
        try:
            return HTTP_CLIENT.open(f"http://{self.http_address}/health", timeout=TIMEOUT_SECONDS).status == 200
        except OSError:
            return False

    def call_api(self, path, body=None):
        headers = {"Authorization": "Bearer " + (self.directory / "token").read_text(), "Content-Type": "application/json"}
        request = urllib.request.Request(f"http://{self.http_address}/api/v1/{path}", body and json.dumps(body).encode(), headers)
        try:
            return json.load(HTTP_CLIENT.open(request, timeout=TIMEOUT_SECONDS))
        except urllib.error.HTTPError as error:
            raise RuntimeError(f"{self.name}: /{path}: status {error.code}: {error.read().decode()}") from None

    def run_query(self, statement):
        return self.call_api("query", {"sql": statement})["results"][-1].get("rows")

    def list_rows(self, query):
        """Return all rows of query as JSON values, without the row limit of run_query."""
        return json.loads(self.run_command("sql", "--json", query))["rows"]
