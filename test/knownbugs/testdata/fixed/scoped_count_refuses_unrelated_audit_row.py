"""On a scoped laptop, a count that no write uses makes later writes fail. Format 4 runs both cases.

A procedure records a visit, returns the number of visits to its client, and inserts a constant into the full_only audit table. The audit row is refused.
A session that once stored a count in @count can no longer subtract the constant @quantity from the shared stock. The control runs on a full laptop.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, Node, report_result
from queries import try_statement

server = create_clinic_server(
    "CREATE TABLE drugs (id INT PRIMARY KEY, stock INT)",
    "CALL mesh_set_scope_table('drugs', 'shared_writable')",
    "INSERT INTO drugs VALUES (1, 100)",
    "CREATE TABLE audit (id INT AUTO_INCREMENT PRIMARY KEY, action VARCHAR(40))",
    "CREATE PROCEDURE add_visit() BEGIN INSERT INTO visits VALUES (11, 1, 'note', 1); SELECT COUNT(*) FROM visits; INSERT INTO audit (action) VALUES ('visit'); END",
)
laptop = Node("laptop", server) if IS_CONTROL else create_north_laptop(server)
laptop.commit_statements("SELECT COUNT(*) INTO @count FROM visits", "SET @quantity = 2")
results = [try_statement(laptop, "UPDATE drugs SET stock = stock - @quantity WHERE id = 1"), try_statement(laptop.open_connection(), "CALL add_visit()")]
errors = [result for result in results if isinstance(result, Exception)]
report_result(not errors, "no refusal", errors)
