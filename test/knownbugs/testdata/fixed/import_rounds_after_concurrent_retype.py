"""A type change arrives by sync while a CSV file is being uploaded. The import then rounds 0.125 to 0.1 without an error or a conflict.
If the type change comes before the request, the import is refused; if it arrives after the commit, a conflict holds the value."""

import http.client
import time

from harness import IS_CONTROL, create_cluster, print_line, report_result, sync_nodes

a, b = create_cluster(2, "CREATE TABLE doses (id INT PRIMARY KEY, milligrams DECIMAL(9,3))")
b.run_query("ALTER TABLE doses MODIFY milligrams DECIMAL(9,1)")
if IS_CONTROL:
    sync_nodes(a, b)
body = b"id,milligrams\n1,0.125\n2,12.375\n"
upload = http.client.HTTPConnection("127.0.0.1", a.http_port, timeout=60)
upload.request("POST", "/api/v1/import?table=doses&decimal_separator=.", body[:-5], {"Authorization": f"Bearer {a.token}", "Content-Length": str(len(body))})
time.sleep(1)
sync_nodes(a, b)
upload.send(body[-5:])
response = upload.getresponse()
print_line(response.status, response.read())
rows, conflict_count = a.run_query("SELECT milligrams FROM doses"), int(a.get_value("SELECT COUNT(*) FROM mesh_conflicts"))
report_result(response.status != 200 and not rows or conflict_count == 2, "a refusal, or 2 conflicts", f"status={response.status}, rows={rows}, conflict_count={conflict_count}")
