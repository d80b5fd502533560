"""A listing counts only if its response is sent (conflicts.md, "Versions that arrive after a listing").

A third value arrives after a listing. `HEAD /conflicts` returns no body, and `keep` then discards that value. CASE_CONTROL=1 omits the HEAD request.
"""

from api import get_resource, send_request
from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

a, b, c = create_cluster(3, "CREATE TABLE patients (id INT PRIMARY KEY, phone VARCHAR(20))", "INSERT INTO patients VALUES (1, NULL)")
for node in c, b, a:
    node.run_query(f"UPDATE patients SET phone = '{node.name}'")
sync_nodes(a, b)
conflict_id = get_resource(a, "conflicts")["conflicts"][0]["id"]
sync_nodes(a, c)
if not IS_CONTROL:
    send_request(a, a.token, "HEAD", "conflicts")
status, _ = send_request(a, a.token, "POST", f"conflicts/{conflict_id}/resolve", {"action": "keep"})
report_result(status == 409, "status 409", status)
