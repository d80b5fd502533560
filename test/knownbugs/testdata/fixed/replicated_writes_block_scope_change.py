"""A laptop's new scope must take effect at its next sync, also while it keeps writing replicated rows (scoped-sync.md).

A client of the laptop inserts rows of a shared table without a pause, and the server assigns the laptop another scope. Each insert must succeed and reach the server.
"""

import itertools
import threading
from typing import Any

from harness import Node, find_free_port, report_result

server = Node("server", flags=["--advertise", f"127.0.0.1:{find_free_port()}"])
server.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic_id INT)",
    "CALL mesh_set_scope_root('patients', 'clinic_id')",
    "CALL mesh_set_scope('north', '[1]')",
    "CALL mesh_set_scope('south', '[2]')",
    "CREATE TABLE events (id INT PRIMARY KEY)",
    "CALL mesh_set_scope_table('events', 'shared')",
)
server.insert_rows("patients:id,clinic_id", 200, lambda row_id: f"{row_id},{1 + row_id % 2}")


class ScopedInviter:
    sync_address = server.sync_address

    def run_command(self, *arguments: str) -> Any:
        return server.run_command(*arguments, "--scope", "north")


def insert_events() -> None:
    connection = laptop.open_connection()
    for row_id in itertools.count():
        connection.run_query(f"INSERT INTO events VALUES ({row_id})")
        has_inserted.set()
        if should_stop.is_set():
            inserted_counts.append(row_id + 1)
            return


laptop = Node("laptop", ScopedInviter())
has_inserted, should_stop, inserted_counts = threading.Event(), threading.Event(), []
writer = threading.Thread(target=insert_events, daemon=True)
writer.start()
has_inserted.wait(60)
server.run_query("CALL mesh_assign_scope('laptop', 'south')")
_, output = laptop.sync_with(server, timeout=60)
clinic_ids = laptop.run_query("SELECT DISTINCT clinic_id FROM patients")
should_stop.set()
writer.join()
laptop.sync_with(server, timeout=60)
server_count = int(server.get_value("SELECT COUNT(*) FROM events"))
report_result(clinic_ids == [["2"]] and inserted_counts == [server_count], "clinic_ids=[['2']], and every insert on the server",
              f"clinic_ids={clinic_ids}, inserted_counts={inserted_counts}, server_count={server_count}: {output[-110:]}")
