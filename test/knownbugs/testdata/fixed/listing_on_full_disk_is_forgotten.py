"""A resolution must be refused if a version arrived after the listing, also if the disk was full during the listing. Needs root.

Another program fills the disk of node a. A person lists a conflict of two doses there. The disk gets room again, a third dose arrives, and the person
resolves that table's conflicts by `keep`. The third dose must stay in a conflict. CASE_CONTROL=1 does not fill the disk.
"""

import os
import time

from disk_faults import fill_disk, mount_small_disk
from harness import IS_CONTROL, ROOT_DIRECTORY, create_cluster, print_line, report_result, sync_nodes

filler_path = mount_small_disk(ROOT_DIRECTORY + "/a", 128)
a, b, c = create_cluster(3, "CREATE TABLE prescriptions (id INT PRIMARY KEY, dose VARCHAR(20))", "INSERT INTO prescriptions VALUES (1, '5 mg')")
for node, dose in ((c, "stop: allergy"), (b, "10 mg"), (a, "20 mg")):
    node.run_query(f"UPDATE prescriptions SET dose = '{dose}'")
    time.sleep(0.01)
sync_nodes(a, b)
if not IS_CONTROL:
    fill_disk(filler_path)
listing = a.run_command("conflicts")
print_line(listing.stdout, listing.stderr)
if os.path.exists(filler_path):
    os.remove(filler_path)
if listing.returncode:
    report_result(True, "a refused listing or resolution", "a refused listing")
sync_nodes(c, a)
resolution = a.run_command("resolve", "--table", "prescriptions", "keep")
print_line(resolution.stdout, resolution.stderr)
is_kept = "stop: allergy" in str(a.run_query("SELECT detail FROM mesh_conflicts") + a.run_query("SELECT dose FROM prescriptions"))
report_result(is_kept, "the unseen dose in a row or conflict", f"is_kept={is_kept}, resolve_exit_status={resolution.returncode}")
