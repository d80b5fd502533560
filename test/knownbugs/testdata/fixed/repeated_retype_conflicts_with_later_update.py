"""Two nodes run the same two retypes, and one then edits a row twice. The other's conversion must open no conflict."""

from harness import create_cluster, report_result, sync_nodes
from queries import list_conflicts

MIGRATION = ["ALTER TABLE visits MODIFY day DATE", "ALTER TABLE visits MODIFY day VARCHAR(30)"]

server, laptop = create_cluster(2, "CREATE TABLE visits (id INT PRIMARY KEY, day DATETIME)", "INSERT INTO visits VALUES (1, '2020-01-01')")
server.commit_statements(*MIGRATION, "UPDATE visits SET day = 'unknown'", "UPDATE visits SET day = 'Monday'")
laptop.commit_statements(*MIGRATION)
sync_nodes(server, laptop)
actual = laptop.run_query("SELECT day FROM visits"), list_conflicts(laptop)
report_result(actual == ([["Monday"]], []), "Monday and no conflict", actual)
