"""SHOW CREATE TABLE, and so a dump, omits a declared AUTO_INCREMENT = N on a node other than the founder (sql: "has the counter of those keys on every node").

The control reads the founder.
"""

from harness import IS_CONTROL, create_cluster, report_result

a, b = create_cluster(2, "CREATE TABLE invoices (id INT AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 1000")
definition: str = (a if IS_CONTROL else b).run_query("SHOW CREATE TABLE invoices")[0][1]
report_result("AUTO_INCREMENT=1000" in definition, "AUTO_INCREMENT=1000", repr(definition))
