"""The columns of a `mesh:group` are never mixed from two writes, "so one node's drug never gets another's dose" (conflicts.md, "Groups").

The table declares `drug` and `dose` as a group, and `drug` is part of its primary key. One node changes the drug, and another the dose.
All nodes then show the new drug with the dose of the old one, and no conflict. The control leaves `drug` out of the primary key.
"""

from harness import IS_CONTROL, SqlError, assert_rows_or_conflict, create_cluster, report_result, sync_nodes

primary_key = "patient_id" if IS_CONTROL else "patient_id, drug"
a, b = create_cluster(2)
try:
    a.run_query("CREATE TABLE prescriptions (patient_id INT, drug VARCHAR(20) COMMENT 'mesh:group=medication', dose INT COMMENT 'mesh:group=medication', " f"PRIMARY KEY ({primary_key}))")
except SqlError as error:
    report_result(not IS_CONTROL, "a refusal of the group, or no mixed row", error)
a.run_query("INSERT INTO prescriptions VALUES (1, 'aspirin', 5)")
sync_nodes(a, b)
a.run_query("UPDATE prescriptions SET drug = 'warfarin' WHERE patient_id = 1")
b.run_query("UPDATE prescriptions SET dose = 500 WHERE patient_id = 1")
sync_nodes(a, b)
assert_rows_or_conflict(a, "SELECT drug, dose FROM prescriptions", [["warfarin", "5"], ["aspirin", "500"]])
