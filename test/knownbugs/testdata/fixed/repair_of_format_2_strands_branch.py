"""The repair of format 2 gives new IDs to the unsent commits that follow a damaged one, and a branch is based on their old IDs. After the upgrade and another repair, that branch must merge.

CASE_CONTROL=1 runs the repair with the tested binary. MESHDB_FORMAT_2 is a binary of be1e750.
"""

import glob
import os
import signal

import harness
from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

tested_binary = harness.BINARY
if not IS_CONTROL:
    harness.BINARY = os.environ["MESHDB_FORMAT_2"]
server, laptop = create_cluster(2, "CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)")
for index in range(50):
    laptop.run_query(f"INSERT INTO notes VALUES ({index}, 'unsent note {index}.')")
laptop.run_query("CALL mesh_branch('work')")
laptop.commit_statements("UPDATE `main@work`.notes SET body = 'branch' WHERE id IN (1, 40, 41)", "DELETE FROM `main@work`.notes WHERE id = 42", "INSERT INTO `main@work`.notes VALUES (50, 'branch')")
laptop.stop_process(signal.SIGKILL)
for path in glob.glob(os.path.join(laptop.directory, "store", "*.log")):
    with open(path, "rb") as file:
        content = file.read()
    os.unlink(path)  # the branch can have a link to it
    with open(path, "wb") as file:
        file.write(content.replace(b"unsent note 5.", b"damaged text !"))
laptop.run_command("repair", "--peer", server.sync_address).check_returncode()
harness.BINARY = tested_binary
server.stop_process()
server.start_process()
laptop.run_command("sql", "UPDATE notes SET body = 'node' WHERE id = 41").check_returncode()
laptop.run_command("repair", "--peer", server.sync_address).check_returncode()
merge = laptop.run_command("merge", "work")
laptop.start_process()
sync_nodes(laptop, server)
QUERIES = ("SELECT GROUP_CONCAT(id, body ORDER BY id) FROM notes WHERE id IN (1, 40, 41, 42, 50)", "SELECT GROUP_CONCAT(kind, row_key) FROM mesh_conflicts")
actual = [merge.stderr.strip()] + [server.get_value(query) for query in QUERIES]
expected = ["", "1branch,40branch,41node,50branch", "update[41]"]
report_result(actual == expected, expected, actual)
