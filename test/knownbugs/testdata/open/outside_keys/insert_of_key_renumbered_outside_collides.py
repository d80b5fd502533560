"""A scoped laptop inserts the former key of another clinic's renumbered patient. The two become one row in a collision, where a full laptop inserts a new row.

The control renumbers a patient of the laptop's own clinic.
"""

from clinics import create_north_laptop, create_patient_server
from harness import IS_CONTROL, report_result, sync_nodes
from queries import count_conflicts

key = 1 if IS_CONTROL else 2
server = create_patient_server(f"UPDATE patients SET id = 9 WHERE id = {key}")
laptop = create_north_laptop(server)
laptop.run_query(f"INSERT INTO patients (id, clinic, name) VALUES ({key}, 1, 'new')")
sync_nodes(laptop, server)
actual = server.run_query("SELECT id FROM patients ORDER BY id"), count_conflicts(server)
report_result(actual == ([["1"], ["2"], ["9"]], 0), "(ids, conflict_count)=([['1'], ['2'], ['9']], 0)", actual)
