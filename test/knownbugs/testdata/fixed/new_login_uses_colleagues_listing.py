"""A bulk resolution decides a collision with children "only if that conflict was shown" (conflicts.md). A colleague's listing must not count.

Two logins share an account. One lists the conflicts. The other lists nothing, and passes the token of a dry run, whose preview has no value
of the collision. Dana is discarded, and Eve gets her prescription. CASE_CONTROL=1 omits the colleague's listing.
"""

from api import create_account, log_in, send_request
from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

a, b = create_cluster(
    2,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(40))",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, patient_id INT, drug VARCHAR(40), FOREIGN KEY (patient_id) REFERENCES patients (id))",
)
a.commit_statements("INSERT INTO patients VALUES (77, 'Dana')", "INSERT INTO prescriptions VALUES (1, 77, 'insulin')")
b.run_query("INSERT INTO patients VALUES (77, 'Eve')")
sync_nodes(a, b)
create_account(a, "nurse", "ALL ON *.*")
own_token, colleague_token = log_in(a, "nurse"), log_in(a, "nurse")
if not IS_CONTROL:
    send_request(a, colleague_token, "GET", "conflicts")
body = {"kind": "update", "action": "keep"}
status, dry_run = a.post_request("conflicts/resolve", {**body, "dry_run": True}, own_token)
if status == 200:
    send_request(a, own_token, "POST", "conflicts/resolve", {**body, "preview_token": dry_run["preview"]["token"]})
conflict_count = int(a.get_value("SELECT COUNT(*) FROM mesh_conflicts WHERE kind = 'update'"))
rows = a.run_query("SELECT name, drug FROM patients JOIN prescriptions ON patient_id = patients.id")
report_result(conflict_count == 1, "an open collision", f"conflict_count={conflict_count}, rows={rows}")
