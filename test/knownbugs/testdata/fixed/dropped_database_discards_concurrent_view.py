"""A change against a concurrent drop is a `schema` conflict.

A laptop creates a view and a procedure in a database that a server drops and creates again, as a reset of the migrations does. After a sync both are gone, and
no conflict holds their text. The control creates a table, which gives a conflict.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes

server, laptop = create_cluster(2, "CREATE DATABASE reports", "CREATE TABLE visits (id INT PRIMARY KEY)")
laptop.commit_statements(
    *(
        ["CREATE TABLE reports.visit_counts (id INT PRIMARY KEY)"]
        if IS_CONTROL
        else ["CREATE VIEW reports.visit_counts AS SELECT COUNT(*) FROM main.visits", "CREATE PROCEDURE reports.count_visits() SELECT COUNT(*) FROM main.visits"]
    )
)
server.commit_statements("DROP DATABASE reports", "CREATE DATABASE reports")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SHOW TABLES FROM reports", [["visit_counts"]])
