"""A server's older bundle confirms a lazy value, although the laptop has applied a newer one from after the server's restore.

The laptop then omits the value from its bundles, and reports nothing under "Only here" once another laptop has the commit.
With CASE_CONTROL=1 the two bundles arrive in order.
"""
import os

from api import get_status
from harness import IS_CONTROL, ROOT_DIRECTORY, Node, print_line, report_result
from nodes import Server, replace_directory, run_checked, send_bundle, sync_checked, sync_with_peer

office = Server("office")
office.commit_statements("CREATE TABLE photos (id INT PRIMARY KEY, image LONGBLOB)", "CALL mesh_set_policy('photos', 'image', 'lazy')")
clinic, laptop, colleague = Server("clinic", office), Node("laptop", office), Node("colleague", office)
sync_with_peer(office, clinic, laptop, colleague, clinic)
sync_checked(laptop, clinic)
backup_directory, older_path, newer_path = (os.path.join(ROOT_DIRECTORY, name) for name in ("backup", "older.bundle", "newer.bundle"))
run_checked(clinic, "backup", backup_directory)
laptop.run_query("INSERT INTO photos VALUES (1, REPEAT('x', 50000))")
send_bundle(laptop, clinic).check_returncode()
run_checked(clinic, "bundle write", "laptop", older_path)
replace_directory(clinic, backup_directory)
sync_checked(clinic, office)
run_checked(clinic, "bundle write", "laptop", newer_path)
for path in (older_path, newer_path) if IS_CONTROL else (newer_path, older_path):
    run_checked(laptop, "bundle apply", path)
sync_checked(laptop, colleague)
print_line(run_checked(laptop, "status"))
value_count = get_status(laptop)["unconfirmed_value_count"]
send_bundle(laptop, clinic).check_returncode()
missing_count = int(clinic.get_value("SELECT COUNT(*) FROM mesh_missing_values"))
report_result((value_count, missing_count) == (1, 0), "(unconfirmed_value_count, missing values of clinic after the next bundle)=(1, 0)", (value_count, missing_count))
