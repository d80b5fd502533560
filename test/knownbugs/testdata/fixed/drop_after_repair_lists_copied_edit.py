"""A laptop edits a row and copies its table. `repair` gives both commits new IDs, and the drop then lists the copied edit. The control omits the damage."""

from harness import create_cluster, report_result
from queries import list_conflicts
from repaired_nodes import VISITS_TABLE, crash_and_repair, insert_unrelated_row

server, laptop = create_cluster(2, VISITS_TABLE, "CREATE TABLE patients (id INT PRIMARY KEY, allergy VARCHAR(20))", "INSERT INTO patients VALUES (1, 'none')")
insert_unrelated_row(laptop)
laptop.commit_statements(
    "UPDATE patients SET allergy = 'latex'",
    "CREATE TABLE people (id INT PRIMARY KEY, allergy VARCHAR(20))",
    "INSERT INTO people SELECT id, UPPER(allergy) FROM patients",
)
crash_and_repair(laptop, "--peer", server.sync_address)
laptop.run_query("DROP TABLE patients")
conflicts = list_conflicts(laptop)
report_result(conflicts == [], "conflicts=[]", conflicts)
