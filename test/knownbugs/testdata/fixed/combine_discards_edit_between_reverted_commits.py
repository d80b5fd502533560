"""A revert never overwrites a later edit, and `combine` gives a value with the changes of all versions (conflicts.md, "Combining edits").

Two mistaken commits change lines of a note, and a nurse adds an allergy between them. One revert undoes both mistakes, and rightly leaves the nurse's
text in a conflict. `combine` then stores the original note without the allergy, and closes the conflict. The control has only the first mistake.
"""

from typing import Any

from harness import IS_CONTROL, Node, SqlError, assert_rows_or_conflict, create_cluster, print_line


def combine_versions(node: Node) -> Any:
    """Resolve the open conflict with combine. A refusal leaves it open."""
    conflict_id = node.get_value("SELECT id FROM mesh_conflicts")
    try:
        node.run_query(f"CALL mesh_resolve('{conflict_id}', 'combine')")
    except SqlError as error:
        print_line(f"combine was refused: {error}")


(a,) = create_cluster(1, "CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)", "INSERT INTO notes VALUES (1, 'ward 1\\n-\\ndiet none\\n-\\nallergy none')")
mistakes = [a.commit_statements("UPDATE notes SET body = REPLACE(body, 'ward 1', 'ward 9')")]
a.run_query("UPDATE notes SET body = REPLACE(body, 'allergy none', 'allergy penicillin')")
if not IS_CONTROL:
    mistakes.append(a.commit_statements("UPDATE notes SET body = REPLACE(body, 'diet none', 'diet liquid')"))
a.run_query("CALL mesh_revert(" + ", ".join(f"'{commit}'" for commit in mistakes) + ")")
combine_versions(a)
assert_rows_or_conflict(a, "SELECT body FROM notes", [["ward 1\n-\ndiet none\n-\nallergy penicillin"]])
