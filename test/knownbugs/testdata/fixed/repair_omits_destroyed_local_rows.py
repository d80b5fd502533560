"""`repair` without --allow-partial must refuse, or keep all node-local rows, after one table file is zeroed (repair.md).

That file has the large values of a large transaction, some of its small rows, or rows that precede an intact one. CASE_CONTROL=1 omits the damage.
"""

import glob
import os

from harness import IS_CONTROL, Node, report_result
from nodes import Server, restart_node, run_logged, sync_checked

server = Server("server")
server.commit_statements("CREATE TABLE drafts (id INT PRIMARY KEY, body LONGTEXT) COMMENT 'mesh:local'")
lost_row_counts = []
for row_count, body_length, is_ingested in ((60, 200000, True), (50000, 300, True), (2, 5, False)):
    laptop = Node(f"laptop{row_count}", server)
    earlier_paths = set(glob.glob(laptop.directory + "/store/*.sst"))
    laptop.run_query("INSERT INTO drafts VALUES " + ",".join(f"({index}, REPEAT('x', {body_length}))" for index in range(row_count)))
    if not is_ingested:
        earlier_paths = set(glob.glob(laptop.directory + "/store/*.sst"))
        restart_node(laptop)
    path = sorted(set(glob.glob(laptop.directory + "/store/*.sst")) - earlier_paths)[1 if is_ingested else 0]
    if not is_ingested:
        laptop.run_query("INSERT INTO drafts VALUES (-1, 'later')")
    restart_node(laptop)
    sync_checked(laptop, server)
    laptop.stop_process(9)
    if not IS_CONTROL:
        with open(path, "r+b") as file:
            file.write(bytes(os.path.getsize(path)))
    result = run_logged(laptop, "repair", "--peer", server.sync_address)
    if result.returncode:
        lost_row_counts.append(0 if "--allow-partial" in result.stderr else None)
    else:
        laptop.start_process()
        lost_row_counts.append(row_count - int(laptop.get_value("SELECT COUNT(*) FROM drafts WHERE id >= 0")))
report_result(lost_row_counts == [0, 0, 0], [0, 0, 0], lost_row_counts)
