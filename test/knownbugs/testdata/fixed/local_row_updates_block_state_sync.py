"""A node that lacks pruned commits gets a state sync, which its local rows survive.

The server collects an import that the laptop lacks. While a client of the laptop updates one row of a node-local table, the state sync fails with
"commit ffffffffffffffff-1 has two operations on one row". The control omits the client.
"""

import threading
import time

from harness import Connection, IS_CONTROL, create_cluster, print_line, report_result

ROW_COUNT = 60000
server, laptop = create_cluster(2, "CREATE TABLE sessions (id INT PRIMARY KEY, request_count INT)", "CALL mesh_set_local('sessions')", "CREATE TABLE visits (id INT PRIMARY KEY, dose INT, KEY (dose))")
laptop.run_query("INSERT INTO sessions VALUES (1, 0)")
server.insert_rows("visits:id,dose", ROW_COUNT, lambda row_id: f"{row_id},{row_id * 7919 % 100003}")
server.stop_process()
server.start_process()
server.run_query("UPDATE visits SET dose = 1 WHERE id = 0")
print_line(server.run_command("gc", "--older-than", "0s").stdout)


def update_session(connection: Connection) -> None:
    while not IS_CONTROL:
        connection.run_query("UPDATE sessions SET request_count = request_count + 1")
        time.sleep(0.002)


threading.excepthook = lambda _: None  # the connection ends with the case
threading.Thread(target=update_session, args=(laptop.open_connection(),), daemon=True).start()
exit_status, output = laptop.sync_with(server, timeout=40)
row_count = int(laptop.get_value("SELECT COUNT(*) FROM visits"))
report_result(exit_status == 0 and row_count == ROW_COUNT, f"exit_status=0, row_count={ROW_COUNT}", f"exit_status={exit_status}, row_count={row_count}: {output[-110:]}")
