#!/usr/bin/env python3
"""One node respells a collated key, and another deletes the row. The conflict names either spelling, by the order of two random commit IDs.

`restore` shows the new one. With CASE_CONTROL=1, the first node edits another column.
"""

import json
import os

from harness import create_cluster, report_result, sync_nodes

ATTEMPT_COUNT = 30
IS_CONTROL = bool(os.environ.get("CASE_CONTROL"))

server, laptop = create_cluster(2, "CREATE TABLE towns (name VARCHAR(20) COLLATE utf8mb4_0900_ai_ci PRIMARY KEY, size INT)")
listed, restored = "", ""
for attempt in range(ATTEMPT_COUNT):
    server.run_query(f"INSERT INTO towns VALUES ('town {attempt}', 1)")
    sync_nodes(server, laptop)
    for node in server, laptop:  # a restart starts an epoch with a new random ID
        node.stop_process()
        node.start_process()
    server.run_query(f"UPDATE towns SET {'size = 2' if IS_CONTROL else 'name = UPPER(name)'} WHERE name = 'town {attempt}'")
    laptop.run_query(f"DELETE FROM towns WHERE name = 'town {attempt}'")
    sync_nodes(server, laptop)
    ((conflict, key),) = server.run_query("SELECT id, row_key FROM mesh_conflicts")
    server.run_query(f"CALL mesh_resolve('{conflict}', 'restore')")
    listed, restored = json.loads(key)[0], server.get_value(f"SELECT name FROM towns WHERE name = 'town {attempt}'")
    if listed != restored:
        break
report_result(listed == restored, f"the conflict names {restored}", listed)
