"""TRUNCATE on a scoped laptop deletes every row of a `shared` table, on all nodes.

Promise: on a scoped node a `shared` table accepts only inserts, and a deletion is refused with error 1290.

In the control the statement is a DELETE with a condition.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, report_result, sync_nodes
from queries import get_error_code

server = create_clinic_server(
    "CREATE TABLE drugs (id INT PRIMARY KEY, name VARCHAR(40))", "INSERT INTO drugs VALUES (1, 'aspirin'), (2, 'insulin')", "CALL mesh_set_scope_table('drugs', 'shared')"
)
laptop = create_north_laptop(server)
error_code = get_error_code(laptop, "DELETE FROM drugs WHERE id > 0" if IS_CONTROL else "TRUNCATE TABLE drugs")
sync_nodes(laptop, server)
row_count = server.get_value("SELECT COUNT(*) FROM drugs")
report_result(error_code == 1290 and row_count == "2", "error_code=1290, row_count=2", f"error_code={error_code}, row_count={row_count}")
