"""An acknowledged write is shown on the row that its author meant, or is in an open conflict.

Two clinics insert Dan and Eve as patient 3, and sync; the table shows Eve. A migration adds a column, and a nurse records Eve's allergy in it.
After `CALL mesh_resolve(..., 'separate', ...)` of Eve, Dan has the allergy and Eve has none. No conflict is open, and the call's result does not say so.
An edit of a `sum` or `latest` column moves in the same way. The control has the column before the inserts, and the edit stays in a conflict.
"""

import time

from harness import IS_CONTROL, SqlError, assert_rows_or_conflict, create_cluster, print_line, sync_nodes

add_column = "ALTER TABLE patients ADD allergy VARCHAR(20)"
a, b = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))", *[add_column] * IS_CONTROL)
a.run_query("INSERT INTO patients (id, name) VALUES (3, 'Dan')")
time.sleep(0.05)
eve_insert = b.commit_statements("INSERT INTO patients (id, name) VALUES (3, 'Eve')")
sync_nodes(a, b)
if not IS_CONTROL:
    a.run_query(add_column)
assert a.run_query("UPDATE patients SET allergy = 'penicillin' WHERE name = 'Eve'") == 1
conflict_id = a.get_value("SELECT id FROM mesh_conflicts WHERE column_name = 'name'")
try:
    print_line(a.run_query(f"CALL mesh_resolve('{conflict_id}', 'separate', '{eve_insert}', '[4]')"))
except SqlError as error:
    print_line(f"separate was refused: {error}")
assert_rows_or_conflict(a, "SELECT name, allergy FROM patients ORDER BY name", [["Dan", None], ["Eve", "penicillin"]])
