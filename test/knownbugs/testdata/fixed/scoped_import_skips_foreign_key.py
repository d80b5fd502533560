"""On a scoped node, a new reference to a row that the node lacks fails with error 1452, and a failed import changes nothing (scopes.md).

Steps: a scoped laptop imports two prescriptions, one for a patient who does not exist and one for another clinic's patient. `INSERT` refuses both.
`import` exits 0, and the laptop lists no conflict. After a sync the second one belongs to the other clinic's patient, with no conflict, and has left the laptop.
CASE_CONTROL=1 uses `INSERT`.
"""

from harness import IS_CONTROL, report_result
from nodes import Server, join_node, run_checked, run_logged

server = Server("server")
server.commit_statements(
    "CREATE TABLE patients (id INT PRIMARY KEY, clinic INT)",
    "INSERT INTO patients VALUES (1, 1), (2, 2)",
    "CREATE TABLE prescriptions (id INT PRIMARY KEY, patient INT NOT NULL, FOREIGN KEY (patient) REFERENCES patients (id))",
    "CALL mesh_set_scope_root('patients', 'clinic')",
    "CALL mesh_set_scope('north', '[1]')",
)
laptop = join_node("laptop", server, "--scope", "north")
with open(laptop.directory + ".csv", "w") as file:
    file.write("id,patient\n1,77\n2,2\n")
if IS_CONTROL:
    result = run_logged(laptop, "sql", "INSERT INTO prescriptions VALUES (1, 77), (2, 2)")
else:
    result = run_logged(laptop, "import", "prescriptions", laptop.directory + ".csv")
run_checked(laptop, "sync", "--peer", server.sync_address)
actual = (result.returncode, server.run_query("SELECT * FROM prescriptions"))
report_result(actual == (1, []), "(exit_status, rows on the server)=(1, [])", actual)
