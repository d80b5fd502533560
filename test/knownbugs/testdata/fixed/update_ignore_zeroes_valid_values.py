"""Results are MySQL's.

UPDATE IGNORE overwrites a stored time with 0000-00-00 if the new text has slashes, although CAST reads that text. An upsert with IGNORE does the same, and
a DECIMAL with a suffix becomes 0. The control uses hyphens.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result
from queries import try_statement

text = "2024-01-02 09:05:00" if IS_CONTROL else "2024/01/02 09:05:00"
(node,) = create_cluster(1, "CREATE TABLE visits (id INT PRIMARY KEY, started_at DATETIME)", "INSERT INTO visits VALUES (1, '2020-01-01')")
is_refused = isinstance(try_statement(node, f"UPDATE IGNORE visits SET started_at = '{text}'"), SqlError)
started_at = node.get_value("SELECT started_at FROM visits")
report_result(is_refused or started_at == "2024-01-02 09:05:00", "started_at=2024-01-02 09:05:00, or a refusal", f"started_at={started_at}")
