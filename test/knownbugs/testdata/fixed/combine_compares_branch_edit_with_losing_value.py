"""`combine` compares each version with the value that it was edited from (conflicts.md, "Combining edits").

A laptop's edit of a note is in a conflict with a merged edit, which adds an allergy and is hidden. A new branch edits another line of the shown text.
The node combines the first conflict, merges the branch, and combines again. The allergy is gone, and no conflict is open.
The control makes the first edit with SQL on the node, before the laptop's.
"""

import time
from typing import Any

from harness import IS_CONTROL, Node, SqlError, assert_rows_or_conflict, create_cluster, print_line, sync_nodes


def combine_versions(node: Node) -> Any:
    """Resolve the open conflict with combine. A refusal leaves it open."""
    conflict_id = node.get_value("SELECT id FROM mesh_conflicts")
    try:
        node.run_query(f"CALL mesh_resolve('{conflict_id}', 'combine')")
    except SqlError as error:
        print_line(f"combine was refused: {error}")


a, b = create_cluster(2, "CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)", "INSERT INTO notes VALUES (1, 'allergy none\\n-\\ndiet none\\n-\\nward 1')")
add_allergy = "SET body = REPLACE(body, 'allergy none', 'allergy penicillin')"
if IS_CONTROL:
    a.run_query(f"UPDATE notes {add_allergy}")
time.sleep(0.05)
b.run_query("UPDATE notes SET body = REPLACE(body, 'ward 1', 'ward 2')")
time.sleep(0.05)
if not IS_CONTROL:
    a.commit_statements("CALL mesh_branch('first')", f"UPDATE `main@first`.notes {add_allergy}", "CALL mesh_merge('first')")
sync_nodes(a, b)
a.commit_statements("CALL mesh_branch('second')", "UPDATE `main@second`.notes SET body = REPLACE(body, 'diet none', 'diet liquid')")
combine_versions(a)
a.run_query("CALL mesh_merge('second')")
combine_versions(a)
assert_rows_or_conflict(a, "SELECT body FROM notes", [["allergy penicillin\n-\ndiet liquid\n-\nward 2"]])
