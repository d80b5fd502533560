"""A conflict holds each value that a drop had not seen in its table (schema-changes.md, "A drop does not decide an open conflict").

A laptop's edit of a deleted patient is in a `delete` conflict. The laptop restores her, while a server replaces that column by ADD, UPDATE and DROP. The server
cannot copy the edit, and lists it in a `schema` conflict. After a sync that conflict is closed, and the patient has no allergy. The control omits the restore.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), allergy VARCHAR(20))", "INSERT INTO patients VALUES (1, 'Ann', 'none')")
server.run_query("DELETE FROM patients")
laptop.run_query("UPDATE patients SET allergy = 'penicillin'")
sync_nodes(server, laptop)
server.commit_statements("ALTER TABLE patients ADD allergies TEXT", "UPDATE patients SET allergies = allergy", "ALTER TABLE patients DROP allergy")
if not IS_CONTROL:
    laptop.run_query(f"CALL mesh_resolve('{laptop.get_value('SELECT id FROM mesh_conflicts')}', 'restore')")
sync_nodes(server, laptop)
rows, details = server.run_query("SELECT * FROM patients"), server.run_query("SELECT detail FROM mesh_conflicts")
report_result("penicillin" in str(rows + details), "'penicillin' in the table or a conflict", f"rows={rows}, conflict_count={len(details)}")
