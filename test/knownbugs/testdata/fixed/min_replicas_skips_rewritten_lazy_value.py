"""An OK under mesh_min_replicas = 1 means that another server holds the lazy values that the statement wrote (lazy-values.md).

A laptop on a slow link saves a photo with an upsert that also sets `saved_at`. The commit arrives, the photo does not, and the statement fails with 1180.
The application saves again. If that returns OK, the laptop's disk is destroyed, and the server must show the photo. CASE_CONTROL=1 has a fast link.
"""

import contextlib
import hashlib
import signal
import socket
import threading
import time

from harness import IS_CONTROL, SqlError, create_cluster, find_free_port, print_line, report_result

PHOTO = hashlib.shake_128(b"photo").digest(4_000_000)
BYTES_PER_SECOND = 1 << 30 if IS_CONTROL else 100_000
server, laptop = create_cluster(2, "CREATE TABLE photos (id INT PRIMARY KEY, image LONGBLOB, saved_at DATETIME(6))", "CALL mesh_set_policy('photos', 'image', 'lazy')")
listener = socket.create_server(("127.0.0.1", find_free_port()))
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
proxy_address = "127.0.0.1:%d" % listener.getsockname()[1]


def forward_bytes(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(4096):
            destination.sendall(data)
            time.sleep(len(data) / BYTES_PER_SECOND)
    destination.close()


def run_proxy() -> None:
    while True:
        with contextlib.suppress(OSError):
            client, upstream = listener.accept()[0], socket.create_connection(("127.0.0.1", int(server.sync_address.split(":")[1])))
            for pair in ((client, upstream), (upstream, client)):
                threading.Thread(target=forward_bytes, args=pair, daemon=True).start()


server.stop_process(), server.start_process("--advertise", proxy_address)
threading.Thread(target=run_proxy, daemon=True).start()
laptop.stop_process(), laptop.start_process("--peer", proxy_address)
laptop.run_query("SET mesh_min_replicas = 1, mesh_replica_timeout = 5")
outcomes = []
while len(outcomes) < 2 and "OK" not in outcomes:
    try:
        laptop.run_query(f"INSERT INTO photos VALUES (1, X'{PHOTO.hex()}', NOW(6)) ON DUPLICATE KEY UPDATE image = VALUES(image), saved_at = VALUES(saved_at)")
        outcomes.append("OK")
    except SqlError as error:
        print_line(error)
        outcomes.append(error.args[0])
laptop.stop_process(signal.SIGKILL)
try:
    is_readable = server.get_value("SELECT SHA2(image, 256) FROM photos WHERE id = 1") == hashlib.sha256(PHOTO).hexdigest()
except SqlError as error:
    print_line(error)
    is_readable = False
report_result(is_readable or "OK" not in outcomes, "no OK, or is_readable_on_server=True", f"outcomes={outcomes}, is_readable_on_server={is_readable}")
