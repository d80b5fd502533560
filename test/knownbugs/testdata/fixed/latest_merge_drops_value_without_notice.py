"""C7 and C8. Under `latest`, a branch's later edit loses to an earlier edit on main. The dry run must name the value, or a conflict must hold it.

The preview is blank, so the console's dialog shows nothing. The commit's page then says "Became a conflict". CASE_CONTROL=1 omits the edit on main.
"""

import json

from harness import IS_CONTROL, create_cluster, report_result

(node,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, phone VARCHAR(20))",
    "CALL mesh_set_policy('patients', 'phone', 'latest')",
    "INSERT INTO patients VALUES (1, NULL)",
    "CALL mesh_branch('trial')",
    *["UPDATE patients SET phone = 'earlier'"] * (not IS_CONTROL),
    "UPDATE `main@trial`.patients SET phone = 'later-value'",
)
_, dry_run = node.post_request("branches/trial/merge", {"dry_run": True}, node.token)
node.run_query("CALL mesh_merge('trial')")
phone, conflict_count = node.run_query("SELECT phone, (SELECT COUNT(*) FROM mesh_conflicts) FROM patients")[0]
is_previewed = "later-value" in json.dumps(dry_run)
report_result(phone == "later-value" or conflict_count != "0" or is_previewed, "the later value, a conflict or a notice", f"{phone=}, {conflict_count=}, {is_previewed=}")
