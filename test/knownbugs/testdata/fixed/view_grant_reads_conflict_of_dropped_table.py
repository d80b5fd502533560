"""Conflicts show only for readable tables, and a view hides what it omits.

The patients are copied and dropped, and a view without the diagnosis takes the name. An offline edit then opens a `schema` conflict of the dropped table.
An account with SELECT on the view and on mesh_conflicts reads the diagnosis there. The control gives the view another name.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

view_name = "patient_names" if IS_CONTROL else "patients"
server, laptop = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), diagnosis VARCHAR(20))", "INSERT INTO patients VALUES (1, 'Ann', NULL)")
laptop.run_query("UPDATE patients SET diagnosis = 'hepatitis'")
server.commit_statements(
    "CREATE TABLE all_patients LIKE patients",
    "INSERT INTO all_patients SELECT * FROM patients",
    "DROP TABLE patients",
    f"CREATE VIEW {view_name} AS SELECT id, name FROM all_patients",
    "CREATE USER clerk IDENTIFIED BY 'first-password'",
    f"GRANT SELECT ON main.{view_name} TO clerk",
    "GRANT SELECT ON main.mesh_conflicts TO clerk",
)
sync_nodes(server, laptop)
token = server.post_request("login", {"account": "clerk", "password": "first-password"})[1]["token"]
status, body = server.post_request("query", {"sql": "SELECT detail FROM mesh_conflicts"}, token)
has_diagnosis = "hepatitis" in repr(body)
report_result(not has_diagnosis, "has_diagnosis=False", f"has_diagnosis={has_diagnosis}, status={status}")
