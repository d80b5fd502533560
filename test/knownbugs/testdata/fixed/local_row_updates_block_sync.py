"""A server whose application updates one row of a node-local table must still merge a returning laptop's edits.

A client of the server updates its row of the node-local table `sessions` about 100 times a second. The laptop has inserted 50,000 rows, and
runs `meshdb sync` up to three times. CASE_CONTROL=1 makes `sessions` a replicated table.
"""

import os
import threading
import time

from harness import Connection, IS_CONTROL, create_cluster, print_line, report_result

ROW_COUNT = 50000
server, laptop = create_cluster(
    2,
    "CREATE TABLE visits (id INT PRIMARY KEY, note VARCHAR(64), KEY (note))",
    "CREATE TABLE sessions (id INT PRIMARY KEY, request_count INT)",
    *([] if IS_CONTROL else ["CALL mesh_set_local('sessions')"]),
    "INSERT INTO sessions VALUES (1, 0)",
)
laptop.insert_rows("visits:id,note", ROW_COUNT, lambda row_id: f"{row_id},note {row_id * 7919 % 100003}")


def update_session(connection: Connection) -> None:
    while True:
        connection.run_query("UPDATE sessions SET request_count = request_count + 1 WHERE id = 1")
        time.sleep(float(os.environ.get("UPDATE_INTERVAL_SECONDS", 0.01)))


threading.excepthook = lambda _: None  # the connection ends with the case
threading.Thread(target=update_session, args=(server.open_connection(),), daemon=True).start()
time.sleep(0.2)
results = []
while len(results) < 3 and not any(exit_status == 0 for exit_status, _ in results):
    results.append(laptop.sync_with(server, timeout=15))
    print_line(results[-1])
row_count = int(server.get_value("SELECT COUNT(*) FROM visits"))
report_result(
    len(results) == 1 and row_count == ROW_COUNT,
    f"exit_statuses=[0], row_count={ROW_COUNT}",
    f"exit_statuses={[exit_status for exit_status, _ in results]}, row_count={row_count}: {results[0][1][-160:]}",
)
