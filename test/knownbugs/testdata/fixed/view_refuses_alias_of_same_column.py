"""CREATE VIEW refuses a subquery in HAVING that names a column which is selected under its own name as an alias. The control has no alias."""

from harness import IS_CONTROL, create_cluster, report_result
from queries import get_error_code

(node,) = create_cluster(1, "CREATE TABLE stays (ward INT)", "CREATE TABLE staff (home INT)")
selected = "ward" if IS_CONTROL else "ward AS ward"
error_code = get_error_code(node, f"CREATE VIEW v AS SELECT {selected} FROM stays GROUP BY ward HAVING (SELECT COUNT(*) FROM staff WHERE home = ward) > 0")
report_result(error_code is None, "no error", f"error_code={error_code}")
