"""Results are MySQL's. There, a view or function keeps the collation of its literals from its creation.

A view filters on a computed status, and a function compares its parameter with a literal. A connection that has run SET NAMES utf8mb4 COLLATE
utf8mb4_bin, or SET NAMES binary, gets no rows from the view and 0 from the function; other connections get the row and 1. MariaDB answers alike on all.
The reverse happens to a view of format 3 after the upgrade, on a connection that starts without a database. The control omits SET NAMES.
"""

from harness import IS_CONTROL, create_cluster, report_result

(a,) = create_cluster(
    1,
    "CREATE TABLE patients (id INT PRIMARY KEY, discharge_date DATE)",
    "INSERT INTO patients VALUES (1, NULL)",
    "CREATE VIEW statuses AS SELECT id, CASE WHEN discharge_date IS NULL THEN 'Active' ELSE 'Closed' END AS status FROM patients",
    "CREATE VIEW active_patients AS SELECT id FROM statuses WHERE status = 'active'",
    "CREATE FUNCTION is_opioid(drug VARCHAR(20)) RETURNS INT DETERMINISTIC RETURN drug = 'morphine'",
)
if not IS_CONTROL:
    a.run_query("SET NAMES utf8mb4 COLLATE utf8mb4_bin")
rows = a.run_query("SELECT (SELECT COUNT(*) FROM active_patients), is_opioid('Morphine')")
report_result(rows == [["1", "1"]], "[['1', '1']]", rows)
