"""A restored branch's new procedure names a column without its table, and the branch's lost copy has dropped that column (H15).

The merge delivers only the procedure, whose call fails. CASE_CONTROL=1 omits the drop.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from nodes import replace_directory, restart_node, run_checked, sync_checked
from queries import get_error_code

clinic, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY)")
laptop.commit_statements("CALL mesh_branch('study')", "USE `main@study`", "INSERT INTO patients VALUES (1)", "ALTER TABLE patients ADD score INT")
run_checked(laptop, "backup", laptop.directory + ".backup")
if not IS_CONTROL:
    laptop.run_query("ALTER TABLE patients DROP score")
laptop.commit_statements("USE main", "CALL mesh_merge('study')")
sync_nodes(clinic, laptop)
replace_directory(laptop, laptop.directory + ".backup")
sync_checked(laptop, clinic)
restart_node(laptop)
laptop.commit_statements("USE `main@study`", "CREATE PROCEDURE reset_scores() UPDATE patients SET score = 0", "USE main", "CALL mesh_merge('study')")
error_code = get_error_code(laptop, "CALL reset_scores()")
report_result(error_code is None, None, error_code)
