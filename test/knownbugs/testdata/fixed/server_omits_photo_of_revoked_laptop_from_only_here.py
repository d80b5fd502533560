"""A server holds the only copy of a revoked laptop's lazy value, and reports nothing under "Only here", although it counts that laptop's commits.

Its bundle has the row without the value, and the answer ends the count of commits. With CASE_CONTROL=1 the server writes the value itself.
"""
from api import get_status
from harness import IS_CONTROL, Node, print_line, report_result
from nodes import Server, run_checked, send_bundle, sync_checked

clinic = Server("clinic")
clinic.commit_statements("CREATE TABLE photos (id INT PRIMARY KEY, image LONGBLOB)", "CALL mesh_set_policy('photos', 'image', 'lazy')")
office, laptop = Server("office", clinic), Node("laptop", clinic)
sync_checked(office, clinic)
(clinic if IS_CONTROL else laptop).run_query("INSERT INTO photos VALUES (1, REPEAT('x', 50000))")
sync_checked(laptop, clinic)
laptop.stop_process()
run_checked(clinic, "members revoke", "laptop")
send_bundle(clinic, office).check_returncode()
send_bundle(office, clinic).check_returncode()
print_line(run_checked(clinic, "status"))
value_count, missing_count = get_status(clinic)["unconfirmed_value_count"], int(office.get_value("SELECT COUNT(*) FROM mesh_missing_values"))
report_result(value_count >= missing_count, "unconfirmed_value_count of clinic >= missing values of office", (value_count, missing_count))
