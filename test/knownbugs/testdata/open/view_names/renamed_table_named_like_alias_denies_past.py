"""Renaming an unrelated table that is named like an alias in a view denies AS OF through that view (F1, X6). In the control the names differ."""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result

(node,) = create_cluster(
    1,
    "CREATE TABLE stays (id INT PRIMARY KEY, ward_id INT)",
    "CREATE TABLE ward (id INT PRIMARY KEY)",
    f"CREATE VIEW report AS SELECT ward_id AS {'ward_number' if IS_CONTROL else 'ward'} FROM stays",
)
past = node.commit_statements("INSERT INTO stays VALUES (1, 2)")
create_account(node, "analyst", "SELECT ON main.report")
node.run_query("RENAME TABLE ward TO wards")
status = run_script(node, log_in(node, "analyst"), f"SELECT * FROM report AS OF '{past}'")[0]
report_result(status == 200, 200, status)
