"""A resolution is refused if a version arrived since the client's listing, and a query lists only the conflicts that it returns (conflicts.md).

A client lists an allergy conflict with two versions. A third version arrives. A POST /query of mesh_conflicts is then truncated by its `limit` (1,000 rows by default)
and omits that conflict, but counts as its listing. The resolution succeeds, and discards the version that no client was shown. The control uses LIMIT in the SQL.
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
request = {"sql": LISTING + " LIMIT 1"} if IS_CONTROL else {"sql": LISTING, "limit": 1}
response = repr(server.post_request("query", request, server.token))
assert conflict_id not in response and "penicillin" not in response, response
status, _ = server.post_request(f"conflicts/{conflict_id}/resolve", {"action": "keep"}, server.token)
is_kept = "penicillin" in repr(server.run_query("SELECT detail FROM mesh_conflicts") + server.run_query("SELECT allergy FROM patients"))
report_result(status == 409 and is_kept, "status=409, and 'penicillin' in a conflict", f"status={status}, is_kept={is_kept}")
