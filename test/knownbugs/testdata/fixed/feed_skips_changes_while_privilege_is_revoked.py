"""The consumer of the change feed must end with the node's tables, or get status 410 (docs/concepts/past-and-changes.md).

An account follows all tables that it can read. An administrator replaces its grants by REVOKE and GRANT, and the consumer polls once in between.
That poll returns status 200 and a cursor beyond an update of the table, which no later page has.
The control does not poll in between.
"""

from api import apply_feed, get_request
from harness import IS_CONTROL, create_cluster, report_result

(node,) = create_cluster(
    1,
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, dose INT)",
    "INSERT INTO prescriptions VALUES (1, 5)",
    "CREATE USER reporting IDENTIFIED BY 'reporting-password'",
    "GRANT SELECT ON main.prescriptions TO reporting",
)
token = node.post_request("login", {"account": "reporting", "password": "reporting-password"})[1]["token"]
copy, cursor = {("prescriptions", 1): {"id": 1, "dose": 5}}, get_request(node, "changes?cursor=now", token)[1]["cursor"]
node.commit_statements("UPDATE prescriptions SET dose = 10", "REVOKE SELECT ON main.prescriptions FROM reporting")
if not IS_CONTROL and get_request(node, f"changes?cursor={cursor}", token)[0] != 403:
    cursor = apply_feed(node, cursor, copy, token)
node.run_query("GRANT SELECT ON main.* TO reporting")
cursor = cursor and apply_feed(node, cursor, copy, token)
dose = copy.get(("prescriptions", 1), {}).get("dose")
report_result(cursor is None or dose == 10, "dose=10 in the copy, or status 410", "status 410" if cursor is None else f"dose={dose} and status 200")
