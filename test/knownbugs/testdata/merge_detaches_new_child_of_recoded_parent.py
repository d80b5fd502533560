#!/usr/bin/env python3
# A branch gives Bob a visit and deletes him. The server changes his code, so the merge keeps him. The visit is detached, with no
# conflict of its own (history.md, "Merging rows"; B6). The control changes his name instead.
import os

from harness import create_cluster, report_result

IS_CONTROL = os.environ.get("CASE_CONTROL") == "1"
(server,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), code INT UNIQUE)",
    "INSERT INTO patients VALUES (1, 'Ann', 10), (2, 'Bob', 20)",
    "CREATE TABLE visits (id INT PRIMARY KEY, code INT,"
    " FOREIGN KEY (code) REFERENCES patients (code) ON DELETE SET NULL ON UPDATE CASCADE)",
    "CALL mesh_branch('work')",
)
server.commit_statements("USE `main@work`", "INSERT INTO visits VALUES (7, 20)", "DELETE FROM patients", "USE main")
assignment = "name = 'Rob'" if IS_CONTROL else "code = 30"
server.run_query(f"UPDATE patients SET {assignment} WHERE id = 2")
server.run_query("CALL mesh_merge('work')")
code = server.get_value("SELECT code FROM visits")
conflict_count = int(server.get_value("SELECT COUNT(*) FROM mesh_conflicts WHERE table_name = 'visits'"))
report_result(code is not None or conflict_count > 0, "a reference or a conflict in visits", f"{code=}, {conflict_count=}")
