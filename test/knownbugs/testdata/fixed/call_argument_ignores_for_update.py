"""FOR UPDATE locks the rows that it reads.

A subquery with FOR UPDATE in the argument of a CALL takes no lock, so another session locks that row at once. `FOR UPDATE OF` a common table expression
takes none either. The control reads the value into a variable first.
"""

from harness import IS_CONTROL, SqlError, create_cluster, report_result
from queries import try_statement

LOCKING_READ = "SELECT quantity FROM stock WHERE id = 1 FOR UPDATE"
(node,) = create_cluster(1, "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)", "INSERT INTO stock VALUES (1, 10)", "CREATE PROCEDURE remember_quantity(amount INT) SET @amount = amount")
node.run_query("BEGIN")
if isinstance(result := try_statement(node, f"SET @amount = ({LOCKING_READ})" if IS_CONTROL else f"CALL remember_quantity(({LOCKING_READ}))"), SqlError):
    report_result(True, "a refusal or a lock", result)
result = try_statement(node.open_connection(), f"{LOCKING_READ} NOWAIT")
report_result(isinstance(result, SqlError) and result.args[0] == 3572, "error 3572 in the other session", result)
