"""A restored branch's new procedures write a table that the branch's lost copy has dropped (H15).

The merge delivers only the procedures, whose calls fail. CASE_CONTROL=1 omits the drop.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from nodes import replace_directory, restart_node, run_checked, sync_checked
from queries import get_error_code

BODIES = {"update_notes": "UPDATE IGNORE notes SET id = 2", "truncate_notes": "TRUNCATE TABLE notes", "insert_note": "INSERT notes VALUES (3)"}
clinic, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY)")
laptop.commit_statements("CALL mesh_branch('study')", "USE `main@study`", "INSERT INTO patients VALUES (1)", "CREATE TABLE notes (id INT PRIMARY KEY)")
run_checked(laptop, "backup", laptop.directory + ".backup")
if not IS_CONTROL:
    laptop.run_query("DROP TABLE notes")
laptop.commit_statements("USE main", "CALL mesh_merge('study')")
sync_nodes(clinic, laptop)
replace_directory(laptop, laptop.directory + ".backup")
sync_checked(laptop, clinic)
restart_node(laptop)
laptop.commit_statements("USE `main@study`", *(f"CREATE PROCEDURE {name}() {body}" for name, body in BODIES.items()), "USE main", "CALL mesh_merge('study')")
error_codes = [get_error_code(laptop, f"CALL {name}()") for name in BODIES]
report_result(error_codes == [None] * 3, [None] * 3, error_codes)
