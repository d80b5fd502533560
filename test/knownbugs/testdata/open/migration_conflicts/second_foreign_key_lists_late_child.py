"""A column gets a second foreign key. A child that arrives later is a conflict, although both of its parents exist. The control syncs the child first."""

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from queries import list_conflicts

server, laptop = create_cluster(
    2,
    "CREATE TABLE people (id INT PRIMARY KEY)",
    "CREATE TABLE accounts (id INT PRIMARY KEY)",
    "CREATE TABLE profiles (id INT PRIMARY KEY, owner INT, FOREIGN KEY (owner) REFERENCES accounts (id))",
    "INSERT INTO people VALUES (1)",
    "INSERT INTO accounts VALUES (1)",
)
laptop.run_query("INSERT INTO profiles VALUES (1, 1)")
if IS_CONTROL:
    sync_nodes(server, laptop)
server.run_query("ALTER TABLE profiles ADD FOREIGN KEY (owner) REFERENCES people (id)")
sync_nodes(server, laptop)
conflicts = list_conflicts(server)
report_result(conflicts == [], "conflicts=[]", conflicts)
