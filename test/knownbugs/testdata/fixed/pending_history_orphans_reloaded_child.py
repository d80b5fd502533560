"""Under foreign_key_checks=0, inserting "the value of a row whose deletion had seen those children" gives them to the new row (conflicts.md).

While the node's history is pending, HasSeen takes the gap for "not seen". The insert is accepted, and the child stays in a foreign_key conflict on
every node, also after the history has arrived. Format 4 opens no conflict. CASE_CONTROL=1 joins with the history.
"""

from api import get_status
from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from nodes import attach_node, run_checked
from proxy import Proxy

a, b = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY)",
    "CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "CREATE TABLE filler (id INT PRIMARY KEY, text TEXT)",
    "INSERT INTO patients VALUES (1)",
)
b.run_query("INSERT INTO visits VALUES (1, 1)")
sync_nodes(a, b)
a.insert_rows("filler:id,text", 5000, lambda row_id: f"{row_id},x")
a.commit_statements(*["UPDATE filler SET text = MD5(RAND())"] * 20, "SET foreign_key_checks = 0", "DELETE FROM patients")
c, proxy = attach_node("c"), Proxy(a, None if IS_CONTROL else 300000)
invitation = run_checked(a, "invite", "--name", "c").strip()
run_checked(c, "join", "--invite", invitation, "--peer", proxy.sync_address, *["--rows-only"] * (not IS_CONTROL))
proxy.close_listener()
c.start_process()
if bool(pending_count := get_status(c)["pending_history_commit_count"]) == IS_CONTROL:
    raise RuntimeError(f"pending_history_commit_count={pending_count} with IS_CONTROL={IS_CONTROL}")
c.commit_statements("SET foreign_key_checks = 0", "INSERT INTO patients VALUES (1)")
sync_nodes(c, a)
conflicts = a.run_query("SELECT kind, table_name, row_key FROM mesh_conflicts")
report_result(conflicts == [], "conflicts=[]", f"conflicts={conflicts}")
