"""The same migration on several disconnected nodes counts each step once, also if one node is not upgraded yet.

A migration widens a referenced column with a Unicode collation, and creates a child table. A laptop runs it under format 3, and the server under format 4.
After the laptop's upgrade and a sync, the two columns have different collation versions. The foreign key is inactive, in a `schema` conflict, and a
parent can be deleted. MESHDB_FORMAT_3 is the earlier release. The control upgrades the laptop first.
"""

from harness import IS_CONTROL, SqlError, report_result, sync_nodes
from releases import VersionedNode

CHART = "chart VARCHAR(30) COLLATE utf8mb4_unicode_ci"
server = VersionedNode("server", None, True)
server.commit_statements("CREATE TABLE patients (id INT PRIMARY KEY, chart VARCHAR(20) COLLATE utf8mb4_unicode_ci UNIQUE)", "INSERT INTO patients VALUES (1, 'A1')")
laptop = VersionedNode("laptop", server, True)
for node in (laptop, server):
    if node is server or IS_CONTROL:
        node.upgrade_release()
    node.commit_statements(f"ALTER TABLE patients MODIFY {CHART}", f"CREATE TABLE referrals (id INT PRIMARY KEY, {CHART}, FOREIGN KEY (chart) REFERENCES patients (chart))")
laptop.run_query("INSERT INTO referrals VALUES (1, 'A1')")
laptop.upgrade_release()
sync_nodes(server, laptop)
try:
    actual = f"deleted_count={server.run_query('DELETE FROM patients')}, conflicts={server.run_query('SELECT kind, table_name FROM mesh_conflicts')}"
except SqlError as error:
    actual = error.args[0]
report_result(actual == 1451, "error 1451", actual)
