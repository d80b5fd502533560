"""An OK under mesh_min_replicas = 1 means that another node holds the replicated values that the transaction wrote (sql.md).

With no peer in reach, a transaction sets a dose and updates a row of a node-local table. It fails with 1180, and the application saves again. The second
transaction finds the dose unchanged, and must wait for the commits that it saw. CASE_CONTROL=1 omits the node-local write.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result

server, peer = create_cluster(
    2,
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, dose VARCHAR(20))",
    "INSERT INTO prescriptions VALUES (1, '5 mg')",
    "CREATE TABLE sessions (id INT PRIMARY KEY, request_count INT)",
    "CALL mesh_set_local('sessions')",
    "INSERT INTO sessions VALUES (1, 0)",
)
server.run_query("SET mesh_min_replicas = 1, mesh_replica_timeout = 1")
local_statements = [] if IS_CONTROL else ["UPDATE sessions SET request_count = request_count + 1"]
outcomes = []
for _ in range(2):
    try:
        server.commit_statements("BEGIN", "UPDATE prescriptions SET dose = '10 mg' WHERE id = 1", *local_statements, "COMMIT")
        outcomes.append("OK")
    except SqlError as error:
        outcomes.append(error.args[0])
peer_dose = peer.get_value("SELECT dose FROM prescriptions")
report_result("OK" not in outcomes or peer_dose == "10 mg", "outcomes=[1180, 1180]", f"outcomes={outcomes}, peer_dose={peer_dose!r}")
