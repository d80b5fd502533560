"""If `repair` commits a deletion twice, the peer's later edits and rows stay shown (repair.md).

Steps: a laptop's deletion reaches the server by bundle and conflicts with an edit. The server resolves that with `restore`. An earlier record of the
laptop's write-ahead log is damaged, and `repair` runs with no peer in reach. After the next sync the restored row is hidden again on every node, in a
new `delete` conflict. CASE_CONTROL=1 leaves out the damage.
"""

import signal

from disk_faults import zero_log_record
from harness import IS_CONTROL, Node, report_result
from nodes import run_checked, run_logged
from queries import count_conflicts

server = Node("server")
server.commit_statements("CREATE TABLE prescriptions (id INT PRIMARY KEY, dose INT)", "INSERT INTO prescriptions VALUES (1, 10)", "CREATE TABLE notes (id INT PRIMARY KEY)")
laptop = Node("laptop", server)
server.run_query("UPDATE prescriptions SET dose = 20 WHERE id = 1")
laptop.commit_statements("INSERT INTO notes VALUES (1)", "SET mesh_message = 'DAMAGED-RECORD'", "INSERT INTO notes VALUES (2)", "SET mesh_message = ''", "DELETE FROM prescriptions WHERE id = 1")
bundle_path = laptop.directory + ".bundle"
run_checked(laptop, "bundle write", "server", bundle_path)
run_checked(server, "bundle apply", bundle_path)
server.run_query(f"CALL mesh_resolve('{server.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
laptop.stop_process(signal.SIGKILL)

if not IS_CONTROL:
    zero_log_record(laptop, b"DAMAGED-RECORD")
if run_logged(laptop, "repair").returncode:
    run_logged(laptop, "repair", "--peer", server.sync_address)
run_checked(laptop, "sync", "--peer", server.sync_address)
rows = server.run_query("SELECT * FROM prescriptions")
report_result(rows == [["1", "20"]], "[['1', '20']]", f"{rows}, conflict_count={count_conflicts(server)}")
