"""A laptop's new scope must take effect at its next sync, also while it writes a node-local table (scoped-sync.md).

A client of the laptop inserts 20 rows a second into a node-local table, which makes no commit. The server assigns the laptop another scope of 50,000 rows,
and the laptop syncs twice. CASE_CONTROL=1 omits the client.
"""

import itertools
import threading
import time
from typing import Any

from harness import Connection, IS_CONTROL, Node, find_free_port, report_result

server = Node("server", flags=["--advertise", f"127.0.0.1:{find_free_port()}"])
server.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic_id INT, name VARCHAR(40), KEY (name))",
    "CALL mesh_set_scope_root('patients', 'clinic_id')",
    "CALL mesh_set_scope('north', '[1]')",
    "CALL mesh_set_scope('south', '[2]')",
    "CREATE TABLE page_cache (id INT PRIMARY KEY)",
    "CALL mesh_set_local('page_cache')",
)
server.insert_rows("patients:id,clinic_id,name", 100000, lambda row_id: f"{row_id},{1 + row_id % 2},name {row_id * 7919 % 100003}")


class ScopedInviter:
    sync_address = server.sync_address

    def run_command(self, *arguments: str) -> Any:
        return server.run_command(*arguments, "--scope", "north")


def insert_cache_rows(connection: Connection) -> None:
    for row_id in itertools.count():
        connection.run_query(f"INSERT INTO page_cache VALUES ({row_id})")
        time.sleep(0.05)


laptop = Node("laptop", ScopedInviter())
threading.excepthook = lambda _: None  # the connection ends with the case
if not IS_CONTROL:
    threading.Thread(target=insert_cache_rows, args=(laptop.open_connection(),), daemon=True).start()
server.run_query("CALL mesh_assign_scope('laptop', 'south')")
results = [laptop.sync_with(server, timeout=20) for _ in range(2)]
clinic_ids = laptop.run_query("SELECT DISTINCT clinic_id FROM patients")
report_result(clinic_ids == [["2"]], "clinic_ids=[['2']]", f"clinic_ids={clinic_ids}: {results[-1][1][-110:]}")
