"""After `repair`, the deletion of a row that had been renumbered is in a `delete` conflict, although one node made every write.

The control omits the damage.
"""

from harness import create_cluster, report_result, sync_nodes
from queries import list_conflicts
from repaired_nodes import VISITS_TABLE, crash_and_repair, insert_unrelated_row

server, laptop = create_cluster(2, VISITS_TABLE, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))", "INSERT INTO patients VALUES (1, 'Ann')")
laptop.run_query("UPDATE patients SET id = 3")
sync_nodes(server, laptop)
insert_unrelated_row(laptop)
laptop.run_query("DELETE FROM patients WHERE id = 3")
crash_and_repair(laptop, "--allow-partial")
sync_nodes(server, laptop)
report_result(not list_conflicts(server), "conflicts=[]", f"conflicts={list_conflicts(server)}")
