"""A slow or failing link to a node."""

import contextlib
import socket
import threading
import time

from harness import Node, find_free_port


class Proxy:
    """Forwards to target, a node or an address, at bytes_per_second in each direction, and closes a connection after cut_after_bytes.

    Each block waits for delay_seconds, and while is_paused. A connection is refused unless is_open.
    """

    def __init__(self, target: Node | str, bytes_per_second: int | None = None, cut_after_bytes: int | None = None) -> None:
        self.target, self.bytes_per_second, self.cut_after_bytes = target, bytes_per_second, cut_after_bytes
        self.is_open, self.is_paused, self.delay_seconds, self.sockets, self.downstream_bytes = True, False, 0, [], 0
        self.listener = socket.create_server(("127.0.0.1", find_free_port()))
        self.sync_address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def connect_to_target(self) -> socket.socket:
        is_address = isinstance(self.target, str)
        if not self.is_open or not is_address and (self.target.process is None or self.target.process.poll() is not None):
            raise ConnectionRefusedError
        return socket.create_connection(("127.0.0.1", int((self.target if is_address else self.target.sync_address).split(":")[1])))

    def accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                try:
                    server = self.connect_to_target()
                except OSError:
                    client.close()
                    continue
                self.sockets += [client, server]
                byte_counts = [0, 0]
                for source, sink, is_downstream in (client, server, False), (server, client, True):
                    source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.forward_bytes, args=(source, sink, is_downstream, byte_counts), daemon=True).start()

    def forward_bytes(self, source: socket.socket, sink: socket.socket, is_downstream: bool, byte_counts: list[int]) -> None:
        with contextlib.suppress(OSError):
            while block := source.recv(min(65536, max(512, self.bytes_per_second // 50)) if self.bytes_per_second else 4096):
                time.sleep(self.delay_seconds)
                while self.is_paused:
                    time.sleep(0.05)
                sink.sendall(block)
                byte_counts[is_downstream] += len(block)
                self.downstream_bytes += len(block) * is_downstream
                if self.cut_after_bytes and sum(byte_counts) >= self.cut_after_bytes:
                    break
                if rate := self.bytes_per_second:
                    time.sleep(len(block) / rate)
        shut_down_sockets(source, sink)
        source.close()

    def cut_connections(self) -> None:
        sockets, self.sockets = self.sockets, []
        shut_down_sockets(*sockets)

    def close_listener(self) -> None:
        self.is_open = False
        shut_down_sockets(self.listener)
        self.listener.close()
        self.cut_connections()


def shut_down_sockets(*sockets: socket.socket) -> None:
    for end in sockets:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


def advertise_through_proxy(server: Node, bytes_per_second: int) -> Proxy:
    """Restart server so that the members that dial it pass through a Proxy, and return that."""
    proxy = Proxy(server.sync_address, bytes_per_second)
    server.stop_process()
    server.start_process("--sync-listen", proxy.target, "--advertise", proxy.sync_address)
    server.sync_address = proxy.sync_address
    return proxy
