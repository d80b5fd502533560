"""A reference belongs to the row that its author saw, and neither restricts nor follows another row with its value (docs/concepts/conflicts.md).

North's referral names the chart of a south patient, which the scoped laptop lacks. Another referral is in an unrelated `update` conflict.
The laptop inserts a patient with that chart by mistake, and deletes that patient again. The cascade deletes the referral on every node, with no conflict.
The control has no unrelated conflict.
"""

from clinics import create_clinic_server
from harness import IS_CONTROL, report_result
from nodes import join_scoped_node, sync_with_peer
from queries import list_conflicts, try_statements

server = create_clinic_server(
    "CREATE TABLE referrals (id INT PRIMARY KEY, patient_id INT, donor_chart VARCHAR(40), urgency INT,"
    " CONSTRAINT by_patient FOREIGN KEY (patient_id) REFERENCES patients (id), FOREIGN KEY (donor_chart) REFERENCES patients (chart) ON DELETE CASCADE)",
    "CALL mesh_set_scope_table('referrals', 'by_patient')",
    "INSERT INTO referrals VALUES (1, 1, 'SOUTH chart', 0), (2, 1, NULL, 0)",
)
north = join_scoped_node("north", server, "north")
north.run_query("UPDATE referrals SET urgency = 1 WHERE id = 2")
if not IS_CONTROL:
    server.run_query("UPDATE referrals SET urgency = 2 WHERE id = 2")
sync_with_peer(server, north)
try_statements(north, "INSERT INTO patients VALUES (5, 1, 'mistake', 'SOUTH chart')", "DELETE FROM patients WHERE id = 5")
sync_with_peer(server, north)
charts = server.run_query("SELECT donor_chart FROM referrals WHERE id = 1")
conflicts = [conflict for conflict in list_conflicts(server) if conflict[1:] == ["referrals", "[1]"]]
report_result(charts == [["SOUTH chart"]] or bool(conflicts), "charts=[['SOUTH chart']] or a conflict for referral 1", f"charts={charts}, conflicts={conflicts}")
