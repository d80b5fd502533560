"""CREATE PROCEDURE with a comment after its final semicolon fails with "internal error ... slice bounds out of range".

The control has no comment.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import try_statement

(a,) = create_cluster(1)
result = try_statement(a, "CREATE PROCEDURE get_dose() BEGIN SELECT 5; END;" + ("" if IS_CONTROL else "\n-- end of migration\n"))
report_result(result == 0, "OK", result)
