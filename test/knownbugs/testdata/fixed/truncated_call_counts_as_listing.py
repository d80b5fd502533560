"""A CALL through POST /query that `limit` truncates counts as a listing of the conflicts that it omits.

A client lists a conflict with two versions, and a third arrives. After the truncated CALL, a resolution discards the version that no client was shown.
The control runs the procedure's query directly.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

server, laptop, late_laptop = create_cluster(3, "CREATE TABLE patients (id INT PRIMARY KEY, allergy VARCHAR(20))", "INSERT INTO patients VALUES (1, NULL), (2, NULL)")
late_laptop.run_query("UPDATE patients SET allergy = 'penicillin' WHERE id = 2")
laptop.run_query("UPDATE patients SET allergy = 'pollen'")
server.run_query("UPDATE patients SET allergy = 'none'")
sync_nodes(laptop, server)
LISTING = "SELECT id, detail FROM mesh_conflicts ORDER BY JSON_EXTRACT(row_key, '$[0]')"
conflict_id = server.post_request("query", {"sql": LISTING}, server.token)[1]["results"][0]["rows"][1][0]
sync_nodes(late_laptop, server)
server.run_query(f"CREATE PROCEDURE list_conflicts() {LISTING}")
request = {"sql": LISTING if IS_CONTROL else "CALL list_conflicts()", "limit": 1}
response = repr(server.post_request("query", request, server.token))
assert response.startswith("(200") and conflict_id not in response and "penicillin" not in response, response
status, _ = server.post_request(f"conflicts/{conflict_id}/resolve", {"action": "keep"}, server.token)
is_kept = "penicillin" in repr(server.run_query("SELECT detail FROM mesh_conflicts") + server.run_query("SELECT allergy FROM patients"))
report_result(status == 409 and is_kept, "status=409, and 'penicillin' in a conflict", f"status={status}, is_kept={is_kept}")
