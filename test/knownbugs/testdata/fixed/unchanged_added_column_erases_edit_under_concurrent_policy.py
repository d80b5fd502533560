"""An UPDATE by key changes one added column and repeats the NULL of another, to which a second node has concurrently given the policy `latest` and a value.

The unchanged NULL counts as a backfill and replaces that value without a conflict. Format 4 merges both edits. The control omits the NULL.
"""

from harness import IS_CONTROL, assert_rows_or_conflict, create_cluster, sync_nodes
from nodes import advance_clock

server, laptop = create_cluster(
    2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))", "INSERT INTO patients VALUES (1, 'Ann')", "ALTER TABLE patients ADD phone VARCHAR(20), ADD allergy VARCHAR(20)"
)
server.commit_statements("CALL mesh_set_policy('patients', 'allergy', 'latest')", "UPDATE patients SET allergy = 'penicillin' WHERE id = 1")
advance_clock()
laptop.run_query(f"UPDATE patients SET phone = '555'{'' if IS_CONTROL else ', allergy = NULL'} WHERE id = 1")
sync_nodes(server, laptop)
assert_rows_or_conflict(server, "SELECT phone, allergy FROM patients", [["555", "penicillin"]])
