"""A client reads a one-row table, writes one row elsewhere and disconnects. A later, complete copy migration then opens a conflict (C6).

The edit precedes the migration's INSERT ... SELECT, so the copy has its value. In the control the client writes nothing.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import list_conflicts

(a,) = create_cluster(
    1,
    "CREATE TABLE logins (id INT PRIMARY KEY)",
    "INSERT INTO logins VALUES (1), (2), (3)",
    "CREATE TABLE settings (id INT PRIMARY KEY, theme VARCHAR(20))",
    "INSERT INTO settings VALUES (1, 'light')",
)
client = a.open_connection()
client.run_query("SELECT * FROM settings")
if not IS_CONTROL:
    client.run_query("INSERT INTO logins VALUES (4)")
client.close_socket()
a.open_connection().run_query("UPDATE settings SET theme = 'dark' WHERE id = 1")
a.set_drop_cutoff()
a.commit_statements("CREATE TABLE new_settings LIKE settings", "INSERT INTO new_settings SELECT * FROM settings", "DROP TABLE settings")
report_result(not list_conflicts(a), "no conflict", list_conflicts(a))
