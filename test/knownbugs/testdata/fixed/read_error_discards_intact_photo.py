"""An acknowledged photo must not be lost, and `repair` restores what is readable.

A laptop has the only copy of a photo. One read of its file fails with EIO, which strace injects; the bytes on the disk stay intact. The node renames
the file to *.damaged, and never reads that again: not after a restart, nor in `verify` or `repair`. `repair` reports the photo as lost, and removes its pin.
The control injects no error.
"""

import glob
import os
import subprocess
import time

from harness import IS_CONTROL, Node, report_result
from nodes import Server
from queries import PHOTOS_TABLE, compute_digest, try_statement

server = Server("server")
server.run_query(PHOTOS_TABLE)
laptop = Node("laptop", server)
photo = os.urandom(100_000)
laptop.run_query(f"INSERT INTO photos VALUES (1, 'wound', x'{photo.hex()}')")
query, expected_rows = "SELECT SHA2(image, 256) FROM photos", [[compute_digest(photo)]]
if not IS_CONTROL:
    (path,) = glob.glob(f"{laptop.directory}/values/{compute_digest(photo)}*")
    tracer = subprocess.Popen(
        ["strace", "-f", "-o", "/dev/null", "-p", str(laptop.process.pid), "-P", path, "-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO"], stderr=subprocess.PIPE, text=True
    )
    if "attached" not in tracer.stderr.readline():
        raise RuntimeError("strace did not attach to the laptop's process")
    time.sleep(0.5)
    faulty_result = try_statement(laptop, query)
    tracer.terminate()
    tracer.wait()
    if faulty_result == expected_rows:
        raise RuntimeError("the injected EIO did not reach the read of the photo")
    print("during the fault:", faulty_result)
laptop.stop_process()
print("verify:", laptop.run_command("verify").stdout)
print("repair:", laptop.run_command("repair", "--peer", server.sync_address).stdout)
laptop.start_process()
print("sync:", laptop.sync_with(server))
intact_names = [os.path.basename(path)[64:] for path in glob.glob(f"{laptop.directory}/values/*-*") if open(path, "rb").read() == photo]
rows = try_statement(laptop, query)
report_result(rows == expected_rows, "the photo", f"intact files {intact_names}, and {rows}")
