"""`combine` gives a value with the changes of all versions (conflicts.md, "Combining edits").

Two nodes add different keys to one JSON document. Each resolves the conflict for its own edit, which reopens it with the same two values.
`combine` then stores the original document, which has neither key, and closes the conflict. The control combines without the two resolutions.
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


a, b = create_cluster(2, "CREATE TABLE charts (id INT PRIMARY KEY, facts JSON)", "INSERT INTO charts VALUES (1, JSON_OBJECT('ward', 1))")
edits = [(a, a.commit_statements("UPDATE charts SET facts = JSON_SET(facts, '$.allergy', 'penicillin')")), (b, b.commit_statements("UPDATE charts SET facts = JSON_SET(facts, '$.diet', 'liquid')"))]
sync_nodes(a, b)
if not IS_CONTROL:
    for node, commit in edits:
        conflict_id = node.get_value("SELECT id FROM mesh_conflicts")
        node.run_query(f"CALL mesh_resolve('{conflict_id}', 'choose', '{commit}')")
    sync_nodes(a, b)
combine_versions(a)
assert_rows_or_conflict(a, "SELECT facts FROM charts", [['{"diet": "liquid", "ward": 1, "allergy": "penicillin"}']])
