"""With mesh_min_replicas, a CALL or a DROP USER fails with 1180, "durable ... do not repeat it", although it has not run to its end.

The manual says that after 1180 the commit stands "and only the wait for replicas has timed out". The CALL stops after its first write. A DROP USER that
commits an open transaction does not run at all. The control sets no mesh_min_replicas."""

import os

from harness import SqlError, create_cluster, print_line, report_result


def is_reported_as_saved(statement: str) -> bool:
    try:
        a.run_query(statement)
    except SqlError as error:
        print_line(statement, error)
        return error.args[0] == 1180
    return True


a, b = create_cluster(
    2,
    "CREATE TABLE stock (id INT PRIMARY KEY, n INT)",
    "INSERT INTO stock VALUES (1, 10), (2, 0)",
    "CREATE USER dismissed IDENTIFIED BY 'password'",
    "CREATE PROCEDURE move_stock() BEGIN UPDATE stock SET n = n - 4 WHERE id = 1; UPDATE stock SET n = n + 4 WHERE id = 2; END",
)
a.run_query(f"SET mesh_min_replicas = {int(os.environ.get('CASE_CONTROL') != '1')}, mesh_replica_timeout = 0.2")
is_call_saved = is_reported_as_saved("CALL move_stock()")
a.commit_statements("BEGIN", "INSERT INTO stock VALUES (3, 0)")
is_drop_saved = is_reported_as_saved("DROP USER dismissed")
total, account_count = a.get_value("SELECT SUM(n) FROM stock"), a.get_value("SELECT COUNT(*) FROM mysql.user WHERE user = 'dismissed'")
report_result(
    (total == "10" or not is_call_saved) and (account_count == "0" or not is_drop_saved), "total=10 and account_count=0, or another error than 1180", f"total={total}, account_count={account_count}"
)
