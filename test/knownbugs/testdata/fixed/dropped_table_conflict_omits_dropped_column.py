"""A conflict holds each write that a drop had not seen.

A server drops a column, and a later migration its table, while a laptop edits that column. The row's `schema` conflict lists only the server's unchanged
values. The laptop's value and commit are in no conflict, so nobody sees what `keep` discards. The control drops only the table.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE notes (id INT PRIMARY KEY, patient_id INT, body VARCHAR(40))", "INSERT INTO notes VALUES (1, 7, 'no findings')")
laptop.run_query("UPDATE notes SET body = 'allergic to penicillin'")
server.commit_statements(*([] if IS_CONTROL else ["ALTER TABLE notes DROP body"]), "DROP TABLE notes")
sync_nodes(server, laptop)
details = server.run_query("SELECT detail FROM mesh_conflicts")
report_result("penicillin" in str(details), "a conflict that holds 'allergic to penicillin'", details)
