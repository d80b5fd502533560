"""On one node, ADD of a second foreign key on a column lists a child whose two parents both exist. The control reuses no key."""

from harness import IS_CONTROL, create_cluster, report_result

(node,) = create_cluster(
    1,
    "CREATE TABLE people (id INT PRIMARY KEY)",
    "CREATE TABLE accounts (id INT PRIMARY KEY)",
    "CREATE TABLE profiles (id INT PRIMARY KEY, owner INT, FOREIGN KEY (owner) REFERENCES accounts (id))",
    "INSERT INTO people VALUES (1)",
    "INSERT INTO accounts VALUES (1)",
)
if not IS_CONTROL:
    node.commit_statements("DELETE FROM accounts", "INSERT INTO accounts VALUES (1)")
node.commit_statements("INSERT INTO profiles VALUES (1, 1)", "ALTER TABLE profiles ADD FOREIGN KEY (owner) REFERENCES people (id)")
conflicts = node.run_query("SELECT kind, table_name, row_key, detail FROM mesh_conflicts")
report_result(conflicts == [], "conflicts=[]", conflicts)
