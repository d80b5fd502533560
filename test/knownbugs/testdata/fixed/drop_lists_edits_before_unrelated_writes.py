"""A pooled connection scans clinics once and then inserts unrelated sessions. Nothing is copied, so DROP COLUMN must open no conflict.
The control omits the scan.
"""

from harness import IS_CONTROL, create_cluster, report_result

(server,) = create_cluster(
    1,
    "CREATE TABLE sessions (id INT PRIMARY KEY, token VARCHAR(9))",
    "INSERT INTO sessions VALUES (0, 'x')",
    "CREATE TABLE clinics (id INT PRIMARY KEY, name VARCHAR(9), fax VARCHAR(9))",
    "INSERT INTO clinics VALUES (1, 'a', '1'), (2, 'b', '2'), (3, 'c', '3'), (4, 'd', '4')",
)
worker = server.open_connection()
if not IS_CONTROL:
    worker.run_query("SELECT * FROM clinics")
for session_id in range(1, 4):
    worker.run_query(f"INSERT INTO sessions VALUES ({session_id}, 't{session_id}')")
worker.close_socket()
server.commit_statements("UPDATE clinics SET fax = '9' WHERE id = 1", "INSERT INTO clinics VALUES (5, 'e', '5')")
server.open_connection().run_query("ALTER TABLE clinics DROP COLUMN fax")
conflicts = server.run_query("SELECT kind, table_name, row_key FROM mesh_conflicts")
report_result(conflicts == [], "no conflict", conflicts)
