"""If a cell shows a computed value that a branch's merge wrote, its conflict says "shown": false for every version, also for the one that the table shows."""

import json

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

a, b = create_cluster(2, "CREATE TABLE prescriptions (id INT PRIMARY KEY, dose INT)", "INSERT INTO prescriptions VALUES (1, 10)")
for node, factor in ((a, 2), (b, 3)):
    dose = 10 * factor if IS_CONTROL else f"dose * {factor}"
    node.commit_statements("CALL mesh_branch('study')", f"UPDATE `main@study`.prescriptions SET dose = {dose}", "CALL mesh_merge('study')")
sync_nodes(a, b)
shown_dose = int(a.get_value("SELECT dose FROM prescriptions"))
versions = json.loads(a.get_value("SELECT detail FROM mesh_conflicts"))["versions"]
marked = [version["value"] for version in versions if version["shown"]]
report_result(marked == [shown_dose], f"the versions with shown=true to be [{shown_dose}]", f"{marked} of {[version['value'] for version in versions]}")
