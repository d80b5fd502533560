"""Two equal computed changes must not count once, and `combine` gives a value with the changes of all versions (conflicts.md).

Two nodes each append the line 'morphine 5 mg given' with CONCAT. One also edits another line. `combine` stores one dose, and closes the conflict.
Two decrements of one JSON member count once in the same way. The control omits the other edit, and `combine` then refuses.
"""

from typing import Any

from harness import IS_CONTROL, Node, SqlError, assert_rows_or_conflict, create_cluster, print_line, sync_nodes


def combine_versions(node: Node) -> Any:
    """Resolve the open conflict with combine. A refusal leaves it open."""
    conflict_id = node.get_value("SELECT id FROM mesh_conflicts")
    try:
        node.run_query(f"CALL mesh_resolve('{conflict_id}', 'combine')")
    except SqlError as error:
        print_line(f"combine was refused: {error}")


a, b = create_cluster(2, "CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)", "INSERT INTO notes VALUES (1, 'ward 1\\n-\\ndoses:')")
for node in (a, b):
    node.run_query("UPDATE notes SET body = CONCAT(body, '\\nmorphine 5 mg given')")
if not IS_CONTROL:
    a.run_query("UPDATE notes SET body = REPLACE(body, 'ward 1', 'ward 2')")
sync_nodes(a, b)
combine_versions(a)
assert_rows_or_conflict(a, "SELECT body FROM notes", [["ward 2\n-\ndoses:\nmorphine 5 mg given\nmorphine 5 mg given"]])
