""""Reverting the revert makes it revertible again" (history.md).

A commit adds a UNIQUE index. It is reverted, and that revert is reverted. The second revert of the commit fails with error 1091, "no such object".
A CHECK behaves alike. The control adds a column.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result

(a,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY, phone VARCHAR(20))")
change = a.commit_statements("ALTER TABLE patients ADD " + ("extra INT" if IS_CONTROL else "UNIQUE INDEX extra (phone)"))
revert = a.commit_statements(f"CALL mesh_revert('{change}')")
a.run_query(f"CALL mesh_revert('{revert}')")
try:
    a.run_query(f"CALL mesh_revert('{change}')")
except SqlError as error:
    report_result(False, "a second revert that succeeds", error)
definition = a.run_query("SHOW CREATE TABLE patients")[0][1]
report_result("extra" not in definition, "a definition without `extra`", repr(definition))
