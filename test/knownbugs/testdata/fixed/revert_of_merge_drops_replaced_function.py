"""A node and its branch replace one function. The revert of the merge leaves no function, and no conflict (H2, H10, H14).

The node's own replacement must stand. In the control the node does not replace the function, so the original returns.
"""

from harness import IS_CONTROL, create_cluster, print_line, report_result
from queries import list_conflicts, try_statement

(a,) = create_cluster(1, "CREATE FUNCTION get_dose() RETURNS INT RETURN 1", "CALL mesh_branch('trial')")
a.commit_statements("USE `main@trial`", "CREATE OR REPLACE FUNCTION get_dose() RETURNS INT RETURN 2", "USE main")
if not IS_CONTROL:
    a.run_query("CREATE OR REPLACE FUNCTION get_dose() RETURNS INT RETURN 3")
merge = a.commit_statements("CALL mesh_merge('trial')")
print_line("after the merge:", a.run_query("SELECT get_dose()"), list_conflicts(a))
a.run_query(f"CALL mesh_revert('{merge}')")
result, conflicts = try_statement(a, "SELECT get_dose()"), list_conflicts(a)
expected = [["1" if IS_CONTROL else "3"]]
report_result(result == expected or bool(conflicts), f"{expected} or a conflict", f"{result}, conflicts={conflicts}")
