""""When a writer is revoked or replaced, the servers that it has synced with count its values as their own" (lazy-values.md).

A laptop syncs with server a, and uploads a photo to server b. It is lost and revoked. Server a then fetches the photo from b, which is lost and
revoked too. Server a holds the only copy, and counts no value under "Only here". CASE_CONTROL=1 fetches the photo before the laptop's revocation.
"""

import hashlib
import signal

from api import get_status
from harness import IS_CONTROL, Node, report_result
from nodes import Server, run_checked, sync_checked, wait_until

a = Server("a")
a.commit_statements("CREATE TABLE photos (id INT PRIMARY KEY, image LONGBLOB)", "CALL mesh_set_policy('photos', 'image', 'lazy')")
b = Server("b", a)
laptop = Node("laptop", a)
sync_checked(b, a)
sync_checked(laptop, a)
laptop.run_query(f"INSERT INTO photos VALUES (1, X'{hashlib.shake_128(b'photo').hexdigest(50000)}')")
sync_checked(laptop, b)
laptop.stop_process(signal.SIGKILL)
if IS_CONTROL:
    sync_checked(a, b)
run_checked(a, "members revoke", "laptop")
sync_checked(a, b)
b.stop_process(signal.SIGKILL)
run_checked(a, "members revoke", "b")
if (byte_count := a.get_value("SELECT LENGTH(CONCAT(image, '')) FROM photos")) != "50000":
    raise RuntimeError(f"server a lacks the photo: {byte_count=}")
is_counted = wait_until(lambda: get_status(a)["unconfirmed_value_count"] == 1, 3)
report_result(is_counted, "unconfirmed_value_count=1", get_status(a)["unconfirmed_value_count"])
