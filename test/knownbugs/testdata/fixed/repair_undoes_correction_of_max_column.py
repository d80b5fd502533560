"""If `repair` commits an edit twice, the peer's later edits stay shown, in a conflict (repair.md).

Steps: a laptop writes 900 to a column with the policy `max`, and a bundle takes that to the server, which corrects it to 90. An earlier
record of the laptop's write-ahead log is damaged, and `repair` runs with no peer in reach. After the next sync every node shows 900
again, and no conflict holds the correction. CASE_CONTROL=1 leaves out the damage.
"""

import signal

from disk_faults import zero_log_record
from harness import IS_CONTROL, Node, report_result
from nodes import run_checked, run_logged
from queries import count_conflicts

server = Node("server")
server.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY, peak_weight INT)",
    "CALL mesh_set_policy('patients', 'peak_weight', 'max')",
    "INSERT INTO patients VALUES (1, 80)",
    "CREATE TABLE notes (id INT PRIMARY KEY)",
)
laptop = Node("laptop", server)
laptop.commit_statements(
    "INSERT INTO notes VALUES (1)", "SET mesh_message = 'DAMAGED-RECORD'", "INSERT INTO notes VALUES (2)", "SET mesh_message = ''", "UPDATE patients SET peak_weight = 900 WHERE id = 1"
)
bundle_path = laptop.directory + ".bundle"
run_checked(laptop, "bundle write", "server", bundle_path)
run_checked(server, "bundle apply", bundle_path)
server.run_query("UPDATE patients SET peak_weight = 90 WHERE id = 1")
laptop.stop_process(signal.SIGKILL)

if not IS_CONTROL:
    zero_log_record(laptop, b"DAMAGED-RECORD")
if run_logged(laptop, "repair").returncode:
    run_logged(laptop, "repair", "--peer", server.sync_address)
run_checked(laptop, "sync", "--peer", server.sync_address)
weight, conflict_count = server.get_value("SELECT peak_weight FROM patients"), count_conflicts(server)
report_result(weight == "90" or conflict_count > 0, "peak_weight=90 or conflict_count>0", f"peak_weight={weight}, conflict_count={conflict_count}")
