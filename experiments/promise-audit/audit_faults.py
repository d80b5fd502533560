"""The faults. One thread injects them in turn, while another keeps taking laptops offline."""
import contextlib
import json
import random
import shutil
import signal
import time
from pathlib import Path
from typing import Iterator

from audit_cluster import HOST, Connection, Network, Node, RequestError, wait_until
from audit_load import record_snapshot_at

FAULT_KINDS = ["kill", "kill_all", "pause", "partition", "backup", "copy", "empty", "damage"]
AS_OF_QUERY_COUNT = 6


class Faults:
    def __init__(self, nodes: list[Node], network: Network, kinds: list[str]) -> None:
        self.nodes, self.network, self.kinds = nodes, network, kinds
        self.servers = [node for node in nodes if node.is_server]
        self.pending_kinds: list[str] = []

    @contextlib.contextmanager
    def cut_links(self, generator: random.Random, name: str, node: Node, peers: list[Node]) -> Iterator[None]:
        start, is_silent = time.time(), generator.random() < 0.5
        self.network.cuts[name] = ({frozenset((node.name, peer.name)) for peer in peers}, is_silent)
        try:
            yield
        finally:
            del self.network.cuts[name]
            node.recorder.append_entry("cut", node=node.name, peers=[peer.name for peer in peers], start=start, is_silent=is_silent)

    def disconnect_laptop(self, generator: random.Random, laptop: Node) -> None:
        with self.cut_links(generator, laptop.name, laptop, self.servers):
            time.sleep(generator.uniform(5, 25))

    def inject_fault(self, generator: random.Random) -> None:
        """Inject the next fault of a shuffled list of all kinds, and wait until every node is ready again."""
        self.pending_kinds = self.pending_kinds or generator.sample(self.kinds, len(self.kinds))
        kind, node, start = self.pending_kinds.pop(), generator.choice(self.nodes), time.time()
        duration_seconds = generator.uniform(2, 8)
        try:
            if kind in ("kill", "kill_all"):
                targets = self.nodes if kind == "kill_all" else [node]
                for target in targets:
                    target.kill_process()
                time.sleep(duration_seconds / 4)
                for target in targets:
                    target.start_process()
            elif kind == "pause" and node.process:
                node.process.send_signal(signal.SIGSTOP)
                time.sleep(duration_seconds)
                node.process.send_signal(signal.SIGCONT)
            elif kind == "partition":
                node = generator.choice(self.servers)
                with self.cut_links(generator, kind, node, self.servers):
                    time.sleep(2 * duration_seconds)
            else:
                self.inject_disk_fault(generator, kind, node, duration_seconds)
            for target in self.nodes:
                if not wait_until(target.is_ready):
                    raise RequestError(0, f"{target.name} is not ready")
        except RequestError as error:
            node.recorder.append_entry("failure", message=f"recovery from {kind} of {node.name} failed: {error.message}")
            if not node.process:
                node.start_process()
        node.recorder.append_entry("fault", kind=kind, node=node.name, start=start)
        for _ in range(AS_OF_QUERY_COUNT):  # times before and after the loss of the disk, or the restart
            with contextlib.suppress(RequestError), Connection(node) as connection:
                record_snapshot_at(connection, generator.uniform(start - 2, time.time()))

    def inject_disk_fault(self, generator: random.Random, kind: str, node: Node, duration_seconds: float) -> None:
        """Replace the directory by a backup, an older copy or a new join, or damage a file. Half the time, the node has unsent commits."""
        old_directory, saved_until = Path(f"{node.directory}.old"), 0.0
        peer = generator.choice([server for server in self.servers if server is not node])
        if kind == "backup":
            saved_until = time.time()
            node.run_command("backup", str(old_directory))
        elif kind == "copy":
            saved_until = time.time()
            node.kill_process()
            shutil.copytree(node.directory, old_directory)
            node.start_process()
            wait_until(node.is_ready)
        time.sleep(duration_seconds / 2)
        with self.cut_links(generator, "disk", node, self.servers if generator.random() < 0.5 else []):
            time.sleep(duration_seconds)
            node.kill_process()
        node.disk_generation += 1
        node.recorder.append_entry("disk", kind=kind, node=node.name, generation=node.disk_generation, saved_until=saved_until)
        if kind == "damage":
            self.damage_and_repair(generator, node, peer)
        else:
            shutil.rmtree(node.directory)
            if kind == "empty":
                node.join_cluster(peer)
            else:
                old_directory.rename(node.directory)
        node.start_process()

    def damage_and_repair(self, generator: random.Random, node: Node, peer: Node) -> None:
        """Flip a bit or zero a sector of a log, table or lazy value, serve the damaged directory, and then repair it."""
        pattern = generator.choice(["store/*.log", "store/*.log", "store/*.sst", "values/*-*"])
        paths = sorted(path for path in node.directory.glob(pattern) if path.stat().st_size) or [node.directory / "store/watermark"]
        # A start reads only the newest write-ahead log, unless the kill has interrupted a flush.
        path, flips_bit = paths[-1] if pattern.endswith("log") else generator.choice(paths), generator.random() < 0.3
        content = bytearray(path.read_bytes())
        length = len(content.rstrip(b"\0")) or 1
        offset = generator.randrange(max(0, length - 8000) if pattern.endswith("log") else 0, length)  # a log ends with the unsent commits
        if flips_bit:
            content[offset] ^= 16
        else:
            content[offset:offset + 512] = bytes(len(content[offset:offset + 512]))
        path.write_bytes(content)
        node.recorder.append_entry("damage", node=node.name, file=str(path.relative_to(node.directory)), offset=offset, flips_bit=flips_bit)
        node.start_process()
        time.sleep(6)
        node.kill_process()
        node.disk_generation += 1
        report = json.loads(node.run_command("repair", "--json", "--allow-partial", "--peer", f"{HOST}:{peer.sync_port}"))
        node.recorder.append_entry("repair", node=node.name, generation=node.disk_generation, report=report)
        node.verify_files()
