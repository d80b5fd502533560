"""A grant on a function runs, as its definer, another node's concurrently created function of that name, which the grantor never saw (X7).

The earlier creation stands, in a schema conflict, and takes the grant. The control gives the other node's function another name.
"""

from api import create_account, log_in, run_script
from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from nodes import advance_clock

a, b = create_cluster(2, "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20))", "INSERT INTO patients VALUES (1, 'PRIVATE-NAME')")
name: str = "get_name" if IS_CONTROL else "get_label"
b.commit_statements(f"CREATE FUNCTION {name}(patient_id INT) RETURNS TEXT RETURN (SELECT name FROM patients WHERE id = patient_id)")
advance_clock()
a.commit_statements("CREATE FUNCTION get_label(patient_id INT) RETURNS TEXT RETURN CONCAT('patient ', patient_id)")
create_account(a, "analyst", "EXECUTE ON FUNCTION main.get_label")
if "patient 1" not in run_script(a, log_in(a, "analyst"), "SELECT get_label(1)")[1]:
    raise RuntimeError("get_label is not callable before the sync")
sync_nodes(a, b)
response: str = run_script(a, log_in(a, "analyst"), "SELECT get_label(1)")[1]
report_result("PRIVATE-NAME" not in response, "no name", response)
