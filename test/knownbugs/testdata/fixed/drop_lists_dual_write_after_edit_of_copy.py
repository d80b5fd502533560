"""A write is not missed if its transaction wrote the copy too (schema-changes.md, "Replacing a table or column").

An application writes the old and the new column together, and later only the new one. After one such edit, the drop of the old column lists that row as a
schema conflict, with every row that the node has written since. Applying the listed value would undo the edit. The control omits the edit.
"""

from harness import IS_CONTROL, create_cluster, report_result
from queries import list_conflicts

(node,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY, phone VARCHAR(20))", "INSERT INTO patients VALUES (1, '1'), (2, '2'), (3, '3')")
node.set_drop_cutoff()
node.commit_statements("ALTER TABLE patients ADD mobile VARCHAR(30)", "UPDATE patients SET mobile = phone")
node.commit_statements(*(f"UPDATE patients SET phone = '{key}0', mobile = '{key}0' WHERE id = {key}" for key in (1, 2, 3)))
if not IS_CONTROL:
    node.run_query("UPDATE patients SET mobile = '111' WHERE id = 1")
node.run_query("ALTER TABLE patients DROP phone")
report_result(not list_conflicts(node), "no conflict", list_conflicts(node))
