"""While two clinics' patients share a key, a visit that the server adds under it reaches neither clinic.

In the control the second patient has another key.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, report_result, sync_nodes

server = create_clinic_server()
laptop = create_north_laptop(server)
laptop.run_query("INSERT INTO patients (id, clinic, name) VALUES (7, 1, 'north name')")
server.run_query(f"INSERT INTO patients (id, clinic, name) VALUES ({8 if IS_CONTROL else 7}, 2, 'SOUTH name')")
sync_nodes(laptop, server)
server.run_query("INSERT INTO visits (id, patient_id) VALUES (70, 7)")
sync_nodes(laptop, server)
rows = laptop.run_query("SELECT id FROM visits WHERE patient_id = 7")
report_result(rows == [["70"]], "[['70']]", rows)
