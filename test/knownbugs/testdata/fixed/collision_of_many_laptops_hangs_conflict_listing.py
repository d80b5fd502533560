"""Overlapping edits are visible conflicts, with 600 laptops (the brief).

1. 150 offline laptops each insert the report of today, with their own values in its 20 columns, and then sync.
2. The server reads the 20 `update` conflicts of that one row.

The time grows with the cube of the number of inserts, and the square of the number of columns. The read also goes on after its client has left. With 520
laptops and 2 columns, the default listing took over 30 s. CASE_CONTROL=1 lets the laptops update an existing row instead.
"""

import concurrent.futures
import os
import shutil
import subprocess
import threading
import time

from harness import BINARY, IS_CONTROL, Node, ROOT_DIRECTORY, report_result

LAPTOP_COUNT, COLUMN_COUNT, MAX_CPU_SECONDS = 150, 20, 15


def run_command(command: str, directory: str, *arguments: str) -> str:
    subprocess.run([BINARY, command, "--data", directory, *arguments], check=True, capture_output=True, timeout=120)


def prepare_laptop(index: int) -> str:
    directory = os.path.join(ROOT_DIRECTORY, f"laptop{index}")
    run_command("join", directory, "--invite", server.run_command("invite", "--name", f"laptop{index}").stdout.strip(), "--peer", server.sync_address)
    run_command("sql", directory, ("UPDATE reports SET " if IS_CONTROL else "INSERT INTO reports SET day = '2026-03-02', ") + ", ".join(f"{column} = {index}" for column in columns))
    return directory


def sync_laptop(directory: str) -> None:
    run_command("sync", directory, "--peer", server.sync_address)
    shutil.rmtree(directory)


server, columns = Node("server"), [f"count_{index}" for index in range(COLUMN_COUNT)]
server.run_query(f"CREATE TABLE reports (day DATE PRIMARY KEY, {', '.join(f'{column} INT' for column in columns)})")
if IS_CONTROL:
    server.run_query("INSERT INTO reports (day) VALUES ('2026-03-02')")
with concurrent.futures.ThreadPoolExecutor(4) as pool:
    list(pool.map(sync_laptop, list(pool.map(prepare_laptop, range(LAPTOP_COUNT)))))
rows, cpu_start = [], server.get_cpu_seconds()
listing = threading.Thread(target=lambda: rows.extend(server.run_query("SELECT * FROM mesh_conflicts")), daemon=True)
listing.start()
while listing.is_alive() and server.get_cpu_seconds() - cpu_start < MAX_CPU_SECONDS:
    time.sleep(0.1)
threading.excepthook = lambda _: None  # The exit closes the connection of an unfinished listing.
report_result(
    len(rows) == COLUMN_COUNT, f"conflict_count={COLUMN_COUNT} within {MAX_CPU_SECONDS} CPU seconds", f"conflict_count={len(rows)} after {server.get_cpu_seconds() - cpu_start:.1f} CPU seconds"
)
