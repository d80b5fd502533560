"""An acknowledged edit is never lost, and an overlap is a visible conflict.

A server runs the documented migration that changes a primary key: a new table, INSERT ... SELECT, and DROP TABLE. A laptop returns between the copy and
the drop, with an edit and a new patient that are older than the migration. The drop counts them as seen, although the copy had not seen them. Both are
gone, and no conflict is open. The control syncs after the drop, which gives `schema` conflicts.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, allergy VARCHAR(20))", "INSERT INTO patients VALUES (1, 'none')")
server.set_drop_cutoff()
laptop.commit_statements("UPDATE patients SET allergy = 'penicillin' WHERE id = 1", "INSERT INTO patients VALUES (2, 'latex')")
server.commit_statements(
    "RENAME TABLE patients TO old_patients",
    "CREATE TABLE patients (id INT, clinic_id INT, allergy VARCHAR(20), PRIMARY KEY (id, clinic_id))",
    "INSERT INTO patients SELECT id, 1, allergy FROM old_patients",
)
if not IS_CONTROL:
    sync_nodes(server, laptop)
try:
    server.run_query("DROP TABLE old_patients")
except SqlError as error:
    report_result(True, "both values in a table or conflict, or a refusal", error)
sync_nodes(server, laptop)
rows, details = server.run_query("SELECT * FROM patients"), server.run_query("SELECT detail FROM mesh_conflicts")
lost_values = [value for value in ("penicillin", "latex") if value not in str(rows + details)]
report_result(not lost_values, "both values in a table or conflict, or a refusal", f"lost_values={lost_values}, rows={rows}, conflict_count={len(details)}")
