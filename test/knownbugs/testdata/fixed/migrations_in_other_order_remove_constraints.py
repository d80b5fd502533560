"""Contradictory schema changes are `schema` conflicts.

Two migrations each drop a UNIQUE index, a CHECK and a trigger, and create them with another definition. Two disconnected nodes apply them in opposite orders.
After a sync no node has any of the three, and no conflict is open. The control applies them in the same order.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import count_conflicts


def list_creations(column: str) -> list[str]:
    return [
        f"ALTER TABLE beds ADD UNIQUE by_number (number, {column})",
        f"ALTER TABLE beds ADD CONSTRAINT is_positive CHECK ({column} > 0)",
        f"CREATE TRIGGER set_default BEFORE INSERT ON beds FOR EACH ROW SET NEW.{column} = 1",
    ]


DROPS = ["ALTER TABLE beds DROP INDEX by_number", "ALTER TABLE beds DROP CHECK is_positive", "DROP TRIGGER set_default"]
server, laptop = create_cluster(2, "CREATE TABLE beds (id INT PRIMARY KEY, number INT, site INT, ward INT, room INT)", *list_creations("site"))
for node, columns in (server, ["ward", "room"]), (laptop, ["ward", "room"] if IS_CONTROL else ["room", "ward"]):
    for column in columns:
        node.commit_statements(*DROPS, *list_creations(column))
sync_nodes(server, laptop)
definitions = repr(server.run_query("SHOW CREATE TABLE beds") + server.run_query("SELECT trigger_name FROM information_schema.triggers"))
missing_names, conflict_count = [name for name in ("by_number", "is_positive", "set_default") if name not in definitions], count_conflicts(server)
report_result(conflict_count >= len(missing_names), "each object, or a conflict for each missing one", f"missing_names={missing_names}, conflict_count={conflict_count}")
