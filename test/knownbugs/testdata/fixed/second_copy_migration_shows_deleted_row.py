"""A deleted row never returns through late sync (schema-changes.md, "Copying rows").

While a laptop is away, a server copies a table to a new one twice. Each copy meets the manual's five conditions. The laptop's deletion then hides nothing:
the row is shown on both nodes, in no `delete` conflict, and `keep` of the old table's conflict leaves it. The control copies once, which hides the row.
"""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes

server, laptop = create_cluster(2, "CREATE TABLE prescriptions (id INT PRIMARY KEY, drug VARCHAR(20))", "INSERT INTO prescriptions VALUES (1, 'aspirin'), (2, 'warfarin')")
laptop.run_query("DELETE FROM prescriptions WHERE drug = 'warfarin'")
for number in range(1 if IS_CONTROL else 2):
    server.commit_statements(
        f"RENAME TABLE prescriptions TO old_{number}",
        f"CREATE TABLE prescriptions (id INT PRIMARY KEY, drug VARCHAR({40 + number}))",
        f"INSERT INTO prescriptions SELECT * FROM old_{number}",
        f"DROP TABLE old_{number}",
    )
sync_nodes(server, laptop)
rows = laptop.run_query("SELECT drug FROM prescriptions ORDER BY id")
conflicts = laptop.run_query("SELECT kind, table_name FROM mesh_conflicts")
report_result(rows == [["aspirin"]] or ["delete", "prescriptions"] in conflicts, "[['aspirin']] or a delete conflict in prescriptions", f"rows={rows}, conflicts={conflicts}")
