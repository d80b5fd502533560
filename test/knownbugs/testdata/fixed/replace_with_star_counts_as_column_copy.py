"""After REPLACE INTO t SELECT * FROM t for one row, the drop of any older column lists each later edit of it, in all rows (C6).

Each column is filled from itself, so no column was copied. The control selects weight + 0, so its plan has a projection.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import count_conflicts

(a,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, fax VARCHAR(20))",
    "INSERT INTO patients VALUES " + ", ".join(f"({row_id}, 'old')" for row_id in range(100)),
    "ALTER TABLE patients ADD weight INT",
)
a.run_query(f"REPLACE INTO patients SELECT {'id, fax, weight + 0' if IS_CONTROL else '*'} FROM patients WHERE id = 2")
a.open_connection().run_query("UPDATE patients SET fax = 'new' WHERE id >= 50")
a.run_query("ALTER TABLE patients DROP fax")
report_result(count_conflicts(a) == 0, "conflict_count=0", f"conflict_count={count_conflicts(a)}")
