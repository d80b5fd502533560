"""A server omits its commits from "Only here" after the only node that confirmed them has joined again, empty and scoped.

With CASE_CONTROL=1 the laptop is revoked first.
"""
from api import get_status
from harness import IS_CONTROL, Node, print_line, report_result
from nodes import Server, join_scoped_node, run_checked, sync_checked

clinic = Server("clinic")
clinic.commit_statements("CREATE TABLE patients (id INT PRIMARY KEY, clinic_id INT)", "CALL mesh_set_scope_root('patients', 'clinic_id')", "CALL mesh_set_scope('north', '[1]')")
laptop = Node("laptop", clinic)
for patient_id in range(20):
    clinic.run_query(f"INSERT INTO patients VALUES ({patient_id}, 2)")
sync_checked(laptop, clinic)
laptop.stop_process()
if IS_CONTROL:
    run_checked(clinic, "members revoke", "laptop")
sync_checked(join_scoped_node("laptop", clinic, "north", "converted"), clinic)
print_line(run_checked(clinic, "status"))
commit_count = get_status(clinic)["unconfirmed_commit_count"]
report_result(commit_count >= 20, "unconfirmed_commit_count>=20", commit_count)
