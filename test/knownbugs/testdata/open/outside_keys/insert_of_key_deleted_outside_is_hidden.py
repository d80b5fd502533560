"""A scoped laptop inserts the key of a patient whom another clinic had deleted. The insert is hidden in a `delete` conflict, where a full laptop's is shown.

The control deletes a patient of the laptop's own clinic.
"""

from clinics import create_clinic_server, create_north_laptop
from harness import IS_CONTROL, report_result, sync_nodes
from queries import count_conflicts

key = 1 if IS_CONTROL else 2
server = create_clinic_server(f"DELETE FROM patients WHERE id = {key}")
laptop = create_north_laptop(server)
laptop.run_query(f"INSERT INTO patients (id, clinic, name) VALUES ({key}, 1, 'new')")
sync_nodes(laptop, server)
actual = server.run_query(f"SELECT name FROM patients WHERE id = {key}"), count_conflicts(server)
report_result(actual == ([["new"]], 0), "(names, conflict_count)=([['new']], 0)", actual)
