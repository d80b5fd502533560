"""After a lazy TEXT column becomes a BLOB, a scoped laptop cannot read the value of a row whose key was updated, although its server holds it (V2).

View.findReferencingKey gets the converted reference, whose kind differs from the stored one. CASE_CONTROL=1 omits the retype.
"""

from clinics import create_north_laptop, create_patient_server
from harness import IS_CONTROL, SqlError, report_result
from nodes import restart_node
from queries import try_statement

server = create_patient_server(
    "CREATE TABLE letters (id INT PRIMARY KEY, patient_id INT, body LONGTEXT COMMENT 'mesh:merge=lazy', FOREIGN KEY (patient_id) REFERENCES patients (id))",
    "INSERT INTO letters VALUES (1, 1, REPEAT('x', 20000))",
    "UPDATE letters SET id = 2",
)
if not IS_CONTROL:
    server.run_query("ALTER TABLE letters MODIFY body LONGBLOB")
laptop = create_north_laptop(server)
restart_node(laptop, "--peer", server.sync_address)
rows: list[list[str]] | SqlError = try_statement(laptop, "SELECT id, LEFT(body, 3) FROM letters")
report_result(rows == [["2", "xxx"]], [["2", "xxx"]], rows)
