"""A deleted row never returns through late sync, and an overlap is a visible conflict.

A laptop deletes a prescription. A server runs the documented migration that changes a primary key, and the laptop's deletion arrives between the copy and the
drop. The prescription is shown again on both nodes, and no conflict is open, not even on the old table. The control syncs after the drop.
"""

from harness import IS_CONTROL, SqlError, assert_rows_or_conflict, create_cluster, report_result, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE prescriptions (id INT PRIMARY KEY, drug VARCHAR(20))", "INSERT INTO prescriptions VALUES (1, 'aspirin'), (2, 'warfarin')")
server.set_drop_cutoff()
laptop.run_query("DELETE FROM prescriptions WHERE drug = 'warfarin'")
server.commit_statements(
    "RENAME TABLE prescriptions TO old_prescriptions",
    "CREATE TABLE prescriptions (clinic_id INT, id INT, drug VARCHAR(20), PRIMARY KEY (clinic_id, id))",
    "INSERT INTO prescriptions SELECT 1, id, drug FROM old_prescriptions",
)
if not IS_CONTROL:
    sync_nodes(server, laptop)
try:
    server.run_query("DROP TABLE old_prescriptions")
except SqlError as error:
    report_result(True, "only aspirin, a conflict or a refusal", error)
sync_nodes(server, laptop)
assert_rows_or_conflict(laptop, "SELECT drug FROM prescriptions ORDER BY id", [["aspirin"]])
