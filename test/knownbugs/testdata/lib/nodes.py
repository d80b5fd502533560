"""Servers, scoped laptops and their commands. Nodes exchange data only when a script tells them to."""

import os
import shutil
import socket
import subprocess
import time
from collections.abc import Callable
from typing import Any

import harness
from harness import Node, find_free_port, print_line

RESERVED_SOCKETS = []


def reserve_closed_address() -> str:
    """Return a loopback address that this process has bound, and on which nothing listens."""
    RESERVED_SOCKETS.append(reserved := socket.socket())
    reserved.bind(("127.0.0.1", find_free_port()))
    return f"127.0.0.1:{reserved.getsockname()[1]}"


class Server(Node):
    """A node whose advertised address refuses connections, so that no link to it opens by itself."""

    def __init__(self, name: str, inviter: Node | None = None) -> None:
        super().__init__(name, inviter, flags=["--advertise", reserve_closed_address()])


def create_dialable_server(name: str, inviter: Node | None = None) -> Node:
    node, address = Node(name, inviter), f"127.0.0.1:{find_free_port()}"
    restart_node(node, "--sync-listen", address, "--advertise", address)
    node.sync_address = address
    return node


class Inviter:
    """Adds invite_flags to the invitations of node."""

    def __init__(self, node: Node, *invite_flags: str) -> None:
        self.sync_address = node.sync_address
        self.run_command = lambda *arguments: node.run_command(*arguments, *invite_flags)


def join_scoped_node(name: str, server: Node, scope_name: str, directory_name: str | None = None) -> Node:
    return Node(name, Inviter(server, "--scope", scope_name), directory_name=directory_name)


def attach_node(name: str, directory_name: str | None = None, node_class: type[Node] = Node) -> Node:
    """Return a stopped node for a directory that the caller creates."""
    node = node_class.__new__(node_class)
    node.name, node.rss_limit_mb, node.process = name, 5000, None
    node.flags = ["--advertise", reserve_closed_address()] if node_class is Server else []
    node.directory, node.peak_rss_mb, node.exceeded_rss_limit = os.path.join(harness.ROOT_DIRECTORY, directory_name or name), 0, False
    harness.NODES.append(node)
    return node


def join_node(name: str, inviter: Node, *invite_flags: str, join_flags: tuple[str, ...] = (), node_class: type[Node] = Node) -> Node:
    """Return a stopped node that has joined through inviter."""
    node = attach_node(name, node_class=node_class)
    invitation = run_checked(inviter, "invite", "--name", name, *invite_flags).strip()
    run_checked(node, "join", "--invite", invitation, "--peer", inviter.sync_address, *join_flags)
    return node


def try_scoped_join(name: str, inviter: Node, scope_name: str, peer: Node | None = None, flags: tuple[str, ...] = (), directory_name: str | None = None) -> Node:
    """Return a node that inviter invites into scope_name and that joins through peer. Its process is None if the join fails."""
    node = attach_node(name, directory_name)
    node.flags, invitation = list(flags), run_checked(inviter, "invite", "--name", name, "--scope", scope_name).strip()
    node.join_result = node.run_command("join", "--invite", invitation, "--peer", (peer or inviter).sync_address, timeout=40)
    print_line(f"join of {name} into scope {scope_name}: exit_status={node.join_result.returncode} {node.join_result.stderr.strip()[-200:]}")
    if node.join_result.returncode == 0:
        node.start_process()
    return node


def join_administrator(name: str, inviter: Node) -> Node:
    return Node(name, Inviter(inviter, "--admin"))


def copy_node(node: Node, directory_name: str) -> Node:
    """Return a stopped copy of the stopped node."""
    copy = attach_node(node.name, directory_name, type(node))
    shutil.copytree(node.directory, copy.directory)
    return copy


def restart_node(node: Node, *flags: str) -> None:
    node.stop_process()
    node.start_process(*flags)


def start_without_sql(node: Node) -> None:
    """Start node, and return once its HTTP listener is open. A node that has lost commits answers no SQL yet."""
    node.sql_port, node.http_port, node.sync_address = find_free_port(), find_free_port(), f"127.0.0.1:{find_free_port()}"
    listen_flags = ["--sql-listen", f"127.0.0.1:{node.sql_port}", "--http-listen", f"127.0.0.1:{node.http_port}", "--sync-listen", node.sync_address]
    node.process = subprocess.Popen(
        [harness.BINARY, "serve", "--data", node.directory, *listen_flags, "--exit-on-stdin-close", *node.flags], stdin=subprocess.PIPE, stderr=open(node.directory + ".log", "w")
    )
    deadline = time.monotonic() + 30
    while "msg=serving" not in node.read_log():
        if node.process.poll() is not None and "already in use" in node.read_log():
            return start_without_sql(node)
        if node.process.poll() is not None or time.monotonic() > deadline:
            raise RuntimeError(f"node {node.name} did not start: {node.read_log()[-700:]}")
        time.sleep(0.02)
    node.token = open(node.directory + "/token").read().strip()
    node.run_query = lambda statement: node.open_connection().run_query(statement)


def replace_directory(node: Node, source_directory: str) -> None:
    """Stop node, and start it from source_directory."""
    node.stop_process()
    shutil.rmtree(node.directory)
    os.rename(source_directory, node.directory)
    start_without_sql(node)


def run_checked(node: Node, command: str, *arguments: str) -> str:
    """Return the standard output of command, and raise RuntimeError if it fails."""
    result = node.run_command(command, *arguments)
    if result.returncode:
        raise RuntimeError(f"{command} on {node.name} exited with status {result.returncode}: {result.stderr}")
    return result.stdout


def run_logged(node: Node, command: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    """Run command, print its exit status and output, and return its result."""
    result = node.run_command(command, *arguments)
    print_line(f"{node.name}: {command} {' '.join(arguments)[:100]}: exit_status={result.returncode}\n{(result.stdout + result.stderr).strip()[:1500]}")
    return result


def sync_checked(node: Node, peer: Node, *flags: str) -> None:
    run_checked(node, "sync", "--peer", peer.sync_address, *flags)


def sync_with_peer(peer: Node, *nodes: Node) -> None:
    """Sync each of nodes with peer, in order."""
    for node in nodes:
        sync_checked(node, peer)


def send_bundle(sender: Node, recipient: Node) -> subprocess.CompletedProcess[str]:
    """Write a bundle on sender and apply it on recipient. Return the result of the first command that fails, or of the last."""
    path = os.path.join(harness.ROOT_DIRECTORY, f"{sender.name}-{recipient.name}.bundle")
    result = sender.run_command("bundle write", recipient.name, path)
    if result.returncode == 0:
        result = recipient.run_command("bundle apply", path)
        os.remove(path)
    return result


def repair_laptop(laptop: Node, server: Node, may_fail: bool = False) -> None:
    """Run `repair --peer` on the stopped laptop. It is repeated if its link ends before its first request."""
    for _ in range(3):
        result = laptop.run_command("repair", "--peer", server.sync_address)
        if "has ended" not in result.stderr:
            break
    if result.returncode and not may_fail:
        raise RuntimeError(f"repair of {laptop.name} exited with status {result.returncode}: {result.stderr}")


def require_refused_repair(node: Node, expected_reason: str, *flags: str) -> None:
    """Exit with status 1 unless `repair` refuses for expected_reason, and names it again under --allow-partial. Without damage, run a plain `repair`."""
    result = run_logged(node, "repair", *flags)
    if harness.IS_CONTROL:
        return result.check_returncode()
    if result.returncode != 1 or expected_reason not in result.stderr or os.path.exists(node.directory + "/damaged"):
        harness.report_result(False, f"a refusal with {expected_reason!r} that changes nothing", f"exit_status={result.returncode}")
    if expected_reason not in (output := run_checked(node, "repair", "--allow-partial", *flags)):
        harness.report_result(False, f"a report with {expected_reason!r}", output)


def write_file(name: str, text: str) -> str:
    """Write text to name in the temporary directory, and return its path."""
    path = os.path.join(harness.ROOT_DIRECTORY, name)
    with open(path, "w", newline="") as file:
        file.write(text)
    return path


def advance_clock() -> None:
    """Give the next write a later clock than the previous write of any node."""
    time.sleep(0.05)


def wait_until(is_satisfied: Callable[[], Any], timeout: float = 20) -> bool:
    deadline = time.monotonic() + timeout
    while not is_satisfied():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True
