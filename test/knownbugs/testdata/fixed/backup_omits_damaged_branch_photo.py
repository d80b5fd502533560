"""The loss of a lazy value that no server holds must fail `backup`, and `repair` must report it (lazy-values.md).

Steps: a photo is written on a branch. At the next sync the server answers that it does not need the value, which marks the pin as
confirmed although this file is the only copy. One sector of the file is zeroed. `backup` exits 0 and prints that it holds all the
data, `status` reports no damage, and `repair` prints "Found no damage.". CASE_CONTROL=1 leaves out the sync.
"""

import glob

from harness import IS_CONTROL, Node, report_result
from nodes import Server, run_checked, run_logged

server = Server("server")
server.commit_statements("CREATE TABLE photos (id INT PRIMARY KEY, image LONGBLOB)", "CALL mesh_set_policy('photos', 'image', 'lazy')")
laptop = Node("laptop", server)
run_checked(laptop, "branch create", "study")
run_checked(laptop, "sql", "--branch", "study", "INSERT INTO photos VALUES (1, REPEAT('p', 20000))")
if not IS_CONTROL:
    run_checked(laptop, "sync", "--peer", server.sync_address)
laptop.stop_process()
(path,) = glob.glob(laptop.directory + "/values/*-20000")
with open(path, "r+b") as file:
    file.seek(512)
    file.write(bytes(512))

backup = run_logged(laptop, "backup", laptop.directory + "-backup")
repair = run_logged(laptop, "repair", "--peer", server.sync_address)
is_readable = run_logged(laptop, "sql", "--branch", "study", "SELECT LENGTH(image) FROM photos").returncode == 0
is_reported = (backup.returncode != 0 or "lacks" in backup.stdout) and "Found no damage" not in repair.stdout
report_result(
    is_readable or is_reported, "a readable photo, or a report by backup and repair", f"is_readable={is_readable}, backup exit_status={backup.returncode}, repair: {repair.stdout.strip()[:100]}"
)
