"""A node that has lost commits answers no SQL until each server has answered or is out of reach (docs/concepts/sync.md, Lost commits).

1. After a backup, the clinic writes visit 1, which a laptop and the hub get, and visit 2, which only the hub gets.
2. The clinic is restored, and starts while its uplink is down.
3. The uplink returns. The clinic has a TCP connection with the hub, whose answer takes 4 s.
4. The laptop syncs over the local network meanwhile.

The clinic answers without visit 2, because one failed attempt marks a server as asked for the rest of the process. CASE_CONTROL=1 omits the outage.
"""

import os
import shutil
import threading
import time

from harness import IS_CONTROL, create_cluster, report_result, sync_nodes
from nodes import wait_until
from proxy import Proxy

DELAY_SECONDS = 4

clinic, hub, laptop = create_cluster(3, "CREATE TABLE visits (id INT PRIMARY KEY)")
uplink = Proxy(hub)
hub.stop_process()
hub.start_process("--advertise", uplink.sync_address)
sync_nodes(clinic, hub, laptop)
backup_directory = clinic.directory + ".backup"
if (result := clinic.run_command("backup", backup_directory)).returncode:
    raise RuntimeError(result.stderr)
clinic.run_query("INSERT INTO visits VALUES (1)")
sync_nodes(laptop, clinic)
laptop.stop_process()
clinic.run_query("INSERT INTO visits VALUES (2)")
sync_nodes(clinic, hub)
clinic.stop_process()
shutil.rmtree(clinic.directory)
os.rename(backup_directory, clinic.directory)

uplink.is_open, uplink.is_paused = IS_CONTROL, True
uplink.cut_connections()
start = threading.Thread(target=clinic.start_process, daemon=True)
start.start()
if not wait_until(lambda: "sync link is down" in clinic.read_log() or uplink.sockets, 30):
    raise RuntimeError("the clinic did not dial the hub: timeout=30s")
time.sleep(0 if IS_CONTROL else 3)
uplink.is_open = True
if not wait_until(lambda: uplink.sockets, 30):
    raise RuntimeError("the clinic did not connect to the hub: timeout=30s")
threading.Timer(DELAY_SECONDS, setattr, (uplink, "is_paused", False)).start()
if (result := laptop.sync_with(clinic, 30))[0]:
    raise RuntimeError(result)
start.join()
rows = clinic.run_query("SELECT id FROM visits ORDER BY id")
report_result(rows == [["1"], ["2"]], "the first answer to be [['1'], ['2']]", f"{rows} with is_hub_delayed={uplink.is_paused}")
