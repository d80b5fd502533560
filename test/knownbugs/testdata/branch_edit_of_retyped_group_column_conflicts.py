#!/usr/bin/env python3
# A branch assigns every column of a group, and the node only retypes one of them twice. The merge leaves the branch's values pending in conflicts,
# although the write repeats no value from before the retype. The control has no group.
import os

from harness import create_cluster, report_result

GROUP = "" if os.environ.get("CASE_CONTROL") else "COMMENT 'mesh:group=g'"
(a,) = create_cluster(
    1,
    f"CREATE TABLE t (id INT PRIMARY KEY, g VARCHAR(9) {GROUP}, h INT {GROUP})",
    "INSERT INTO t VALUES (1,'01',1)",
    "CALL mesh_branch('w')",
)
a.commit_statements("USE `main@w`", "UPDATE t SET g='7', h=9")
a.commit_statements(
    "USE main", f"ALTER TABLE t MODIFY g INT {GROUP}", f"ALTER TABLE t MODIFY g VARCHAR(20) {GROUP}", "CALL mesh_merge('w')"
)
rows, conflicts = a.run_query("SELECT * FROM t"), a.run_query("SELECT kind, column_name FROM mesh_conflicts")
report_result(rows == [["1", "7", "9"]] and not conflicts, "the branch's values and no conflict", f"rows={rows}, conflicts={conflicts}")
