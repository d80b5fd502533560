"""A laptop whose disk is below the reserve must still send its lazy values, of which it has the only copy (sync.md, "Faults"). Needs root.

An offline laptop stores 20 photos, and its free space falls below the reserve. The server has one commit for it. The laptop runs `meshdb sync` three
times, and is then served with --peer for 15 s. The server must hold the photos. CASE_CONTROL=1 gives the server no commit for the laptop.
"""

import os
import time

from disk_faults import fill_disk, mount_small_disk
from harness import IS_CONTROL, Node, ROOT_DIRECTORY, find_free_port, print_line, report_result

PHOTO_COUNT = 20
filler_path = mount_small_disk(ROOT_DIRECTORY + "/laptop", 256)
server = Node("server", flags=["--advertise", f"127.0.0.1:{find_free_port()}"])
server.commit_statements("CREATE TABLE photos (id INT PRIMARY KEY, image LONGBLOB)", "CALL mesh_set_policy('photos', 'image', 'lazy')", "CREATE TABLE visits (id INT PRIMARY KEY)")
laptop = Node("laptop", server)
for photo_id in range(PHOTO_COUNT):
    laptop.run_query(f"INSERT INTO photos VALUES ({photo_id}, X'{os.urandom(1000000).hex()}')")
if not IS_CONTROL:
    server.run_query("INSERT INTO visits VALUES (1)")
fill_disk(filler_path, free_mib=24)


def count_held_photos() -> int:
    return int(server.get_value("SELECT COUNT(*) FROM photos")) - int(server.get_value("SELECT COUNT(*) FROM mesh_missing_values"))


for _ in range(3):
    print_line(laptop.sync_with(server, timeout=10))
count_after_sync = count_held_photos()
laptop.stop_process(), laptop.start_process("--peer", server.sync_address)
deadline = time.monotonic() + 15
while time.monotonic() < deadline and count_held_photos() < PHOTO_COUNT:
    time.sleep(0.5)
report_result(count_after_sync == PHOTO_COUNT, f"{PHOTO_COUNT} photos on the server", f"{count_after_sync} after sync, and {count_held_photos()} after serve")
