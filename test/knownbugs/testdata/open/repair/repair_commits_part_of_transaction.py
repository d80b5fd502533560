"""`repair` commits a transaction whole or not at all.

Steps: a transaction inserts 2,000 rows. Sectors of both its log entry and its rows are damaged. `repair` reports it as possibly incomplete, and
commits the readable rows. CASE_CONTROL=1 leaves out the damage.
"""

from disk_faults import zero_table_sector
from harness import IS_CONTROL, Node, assert_rows_or_conflict
from nodes import restart_node, run_logged
from queries import compute_digest

ROW_COUNT = 2000

server = Node("server")
server.run_query("CREATE TABLE entries (id INT PRIMARY KEY, body TEXT)")
laptop = Node("laptop", server)
laptop.run_query("INSERT INTO entries VALUES " + ", ".join(f"({index}, '{compute_digest(str(index).encode()) * 2}')" for index in range(ROW_COUNT)))
restart_node(laptop)
laptop.stop_process()
for fraction in () if IS_CONTROL else [index / 20 for index in range(2, 18)]:
    zero_table_sector(laptop, fraction)
run_logged(laptop, "repair", "--peer", server.sync_address).check_returncode()
assert_rows_or_conflict(server, "SELECT COUNT(*) FROM entries", [["0"]], [[str(ROW_COUNT)]])
