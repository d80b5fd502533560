"""`repair` commits a transaction whole or not at all, unless the operator allows a part.

Steps: a transaction inserts 2,000 rows. Sectors of both its log entry and its rows are damaged. `repair` must refuse to
commit the readable rows. CASE_CONTROL=1 leaves out the damage.
"""

from disk_faults import zero_table_sector
from harness import IS_CONTROL, Node, report_result
from nodes import require_refused_repair, restart_node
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
require_refused_repair(laptop, "can be a part of its transaction", "--peer", server.sync_address)
row_count = int(server.get_value("SELECT COUNT(*) FROM entries"))
report_result(row_count > 0, "the readable rows after --allow-partial", f"row_count={row_count}")
