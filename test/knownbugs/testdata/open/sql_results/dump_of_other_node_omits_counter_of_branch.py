"""SHOW CREATE TABLE on another node than the founder omits an AUTO_INCREMENT = N that a merged branch had declared. The control declares it on the node."""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

a, b = create_cluster(2, "CREATE TABLE visits (id INT PRIMARY KEY)")
a.run_query("CALL mesh_branch('trial')")
a.run_query("CREATE TABLE `main@trial`.invoices (id INT AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 1000")
a.run_query("CALL mesh_merge('trial')")
if IS_CONTROL:
    a.run_query("ALTER TABLE invoices AUTO_INCREMENT = 1000")
sync_nodes(a, b)
definition: str = b.run_query("SHOW CREATE TABLE invoices")[0][1]
report_result("AUTO_INCREMENT=1000" in definition, "AUTO_INCREMENT=1000", repr(definition))
