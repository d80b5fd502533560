"""`meshdb sql --branch NAME` uses the branch (commands.md), which is private and does not sync.

To compare with last night's data, a dump is loaded into a branch. Like each dump of `mariadb-dump --databases`, it has `USE main`.
The command exits with status 0, leaves the branch unchanged, and replaces the node's table. After a sync, today's row is on no node and in no conflict.
The control omits CREATE DATABASE and USE.
"""

import subprocess

import harness
from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import list_conflicts, try_statement

TABLE_DEFINITION = "CREATE TABLE visits (id INT PRIMARY KEY, note VARCHAR(40))"
a, b = create_cluster(2, TABLE_DEFINITION, "INSERT INTO visits VALUES (1, 'yesterday')", "INSERT INTO visits VALUES (2, 'today')", "CALL mesh_branch('last_night')")
header = "" if IS_CONTROL else "CREATE DATABASE /*!32312 IF NOT EXISTS*/ `main`;\nUSE `main`;\n"
dump = f"{header}DROP TABLE IF EXISTS `visits`;\n{TABLE_DEFINITION};\nINSERT INTO `visits` VALUES (1, 'yesterday');\n"
a.set_drop_cutoff()
result = subprocess.run([harness.BINARY, "sql", "--data", a.directory, "--branch", "last_night"], input=dump, capture_output=True, text=True)
sync_nodes(a, b)
notes = try_statement(b, "SELECT note FROM visits ORDER BY id")
report_result(notes == [["yesterday"], ["today"]], "notes=[['yesterday'], ['today']] on node b", f"notes={notes}, exit_status={result.returncode}, conflicts={list_conflicts(b)}")
