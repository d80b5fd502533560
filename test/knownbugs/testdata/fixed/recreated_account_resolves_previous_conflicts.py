"""A new account resolves, as its own, the conflicts of a dropped account of the same name, and so deletes a row that it never wrote.

A recreated account inherits nothing, and mesh_resolve_own resolves only one's own conflicts.
Steps: the account locum inserts a patient whose UNIQUE value another node also inserts. It is dropped. A new account locum gets only
mesh_resolve_own, and resolves its conflicts by delete. The control gives the new account another name.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, Node, create_cluster, report_result, sync_nodes

(a,) = create_cluster(1, "CREATE TABLE patients (id INT PRIMARY KEY, chart VARCHAR(10) UNIQUE)")
create_account(a, "locum", "INSERT ON main.patients")
b = Node("b", a)
if run_script(b, log_in(b, "locum"), "INSERT INTO patients VALUES (1, 'C-1042')")[0] != 200:
    raise RuntimeError("the insert of locum failed")
a.run_query("INSERT INTO patients VALUES (2, 'C-1042')")
sync_nodes(a, b)
a.run_query("DROP USER locum")
account = "substitute" if IS_CONTROL else "locum"
create_account(a, account, "EXECUTE ON PROCEDURE main.mesh_resolve_own")
run_script(a, log_in(a, account), "CALL mesh_resolve_own('delete')")
ids = a.run_query("SELECT id FROM patients ORDER BY id")
report_result(ids == [["1"], ["2"]], "ids=[['1'], ['2']], since the new account has no conflict", f"ids={ids}")
