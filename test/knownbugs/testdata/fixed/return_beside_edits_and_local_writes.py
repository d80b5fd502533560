"""A laptop returns with 50,000 edits while its server takes 300 edits a second, and a client of each updates a node-local row.

Both must end with every edit, with exactly the conflicts of the cells that both wrote, and with each acknowledged increment of their own local row.
"""

import itertools
import threading
import time
from collections.abc import Callable

from harness import Connection, create_cluster, report_result, sync_nodes

ROW_COUNT, CLIENT_COUNT, UPDATE_COUNT, DELETION_COUNT, INSERT_COUNT, OVERLAP_COUNT = 100000, 6, 30000, 10000, 10000, 100
server, laptop = create_cluster(
    2,
    "CREATE TABLE visits (id INT PRIMARY KEY, note VARCHAR(40), dose INT, KEY (note))",
    "CREATE TABLE sessions (id INT PRIMARY KEY, request_count INT, KEY (request_count)) COMMENT 'mesh:local'",
)
server.insert_rows("visits:id,note,dose", ROW_COUNT, lambda row_id: f"{row_id},first,0")
sync_nodes(laptop, server)
expected = {row_id: ["first", "0"] for row_id in range(ROW_COUNT)}

for first_id in range(0, UPDATE_COUNT, 100):
    laptop.run_query(f"UPDATE visits SET note = 'laptop' WHERE id BETWEEN {first_id} AND {first_id + 99}")
laptop.run_query(f"DELETE FROM visits WHERE id >= {ROW_COUNT - DELETION_COUNT}")
laptop.insert_rows("visits:id,note,dose", INSERT_COUNT, lambda row_id: f"{row_id},new,0", first_id=ROW_COUNT, batch_size=500)
time.sleep(0.05)  # the server's write has the later clock
server.run_query(f"UPDATE visits SET note = 'server' WHERE id < {OVERLAP_COUNT}")
for row_id in range(UPDATE_COUNT):
    expected[row_id][0] = "server" if row_id < OVERLAP_COUNT else "laptop"
for row_id in range(ROW_COUNT - DELETION_COUNT, ROW_COUNT):
    del expected[row_id]
expected |= {row_id: ["new", "0"] for row_id in range(ROW_COUNT, ROW_COUNT + INSERT_COUNT)}

has_synced, errors, edit_numbers, request_counts = threading.Event(), [], itertools.count(1), {server: 0, laptop: 0}


def run_client(connection: Connection, interval_seconds: float, send_write: Callable[[Connection], None]) -> None:
    next_time = time.monotonic()
    try:
        while not has_synced.wait(max(0, (next_time := next_time + interval_seconds) - time.monotonic())):
            send_write(connection)
    except Exception as error:
        errors.append(error)


def edit_dose(connection: Connection) -> None:
    row_id = next(edit_numbers) * 7919 % (ROW_COUNT - DELETION_COUNT)
    connection.run_query(f"UPDATE visits SET dose = 1 WHERE id = {row_id}")
    expected[row_id][1] = "1"


clients = [threading.Thread(target=run_client, args=(server.open_connection(), CLIENT_COUNT / 300, edit_dose)) for _ in range(CLIENT_COUNT)]
for node in server, laptop:

    def count_request(connection: Connection, owner: object = node) -> None:
        connection.run_query("UPDATE sessions SET request_count = request_count + 1")
        request_counts[owner] += 1

    node.run_query("INSERT INTO sessions VALUES (1, 0)")
    clients.append(threading.Thread(target=run_client, args=(node.open_connection(), 0.005, count_request)))
for client in clients:
    client.start()
time.sleep(2)
exit_status, output = laptop.sync_with(server)
has_synced.set()
for client in clients:
    client.join()
if exit_status or errors:
    report_result(False, "exit_status=0, errors=[]", f"exit_status={exit_status}, errors={errors}: {output}")

sync_nodes(laptop, server)
problems = []
for node in server, laptop:
    checks = {
        "rows": {int(row[0]): row[1:] for row in node.run_query("SELECT * FROM visits")} == expected,
        "conflicts": sorted(node.run_query("SELECT kind, row_key, column_name FROM mesh_conflicts")) == sorted(["update", f"[{row_id}]", "note"] for row_id in range(OVERLAP_COUNT)),
        "local row": node.run_query("SELECT request_count FROM sessions") == [[str(request_counts[node])]],
        "verify": node.run_command("verify").returncode == 0,
    }
    problems += [f"{name} of {node.name}" for name, is_correct in checks.items() if not is_correct]
report_result(not problems, "problems=[]", f"problems={problems}, edit_count={next(edit_numbers) - 1}, request_counts={list(request_counts.values())}")
