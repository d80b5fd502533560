"""One failed read must not make the only copy of an acknowledged lazy value permanently unreadable. Needs root and strace.

An offline laptop stores a photo. One SELECT gets EIO from the photo's file, whose bytes are intact. The disk then works again. The photo must be readable
at once, after a restart or after `repair`. CASE_CONTROL=1 injects no error.
"""

import contextlib
import glob
import hashlib
import os
from typing import Any

from disk_faults import inject_fault
from harness import IS_CONTROL, SqlError, create_cluster, print_line, report_result

PHOTO = hashlib.shake_128(b"photo").digest(50000)
server, laptop = create_cluster(2, "CREATE TABLE photos (id INT PRIMARY KEY, image LONGBLOB)", "CALL mesh_set_policy('photos', 'image', 'lazy')")
laptop.run_query(f"INSERT INTO photos VALUES (1, X'{PHOTO.hex()}')")


def read_photo_hash() -> Any:
    try:
        return laptop.get_value("SELECT SHA2(image, 256) FROM photos WHERE id = 1")
    except SqlError as error:
        return f"error {error}"


value_paths, expected_hash = glob.glob(laptop.directory + "/values/*-50000"), hashlib.sha256(PHOTO).hexdigest()
with contextlib.nullcontext() if IS_CONTROL else inject_fault(laptop, "read,pread64", "error=EIO", *value_paths):
    print_line("during the fault:", read_photo_hash())
if read_photo_hash() != expected_hash:
    laptop.stop_process()
    result = laptop.run_command("repair", "--peer", server.sync_address)
    print_line("repair:", result.stdout, result.stderr)
    laptop.start_process()
intact_names = [os.path.basename(path)[64:] for path in glob.glob(laptop.directory + "/values/*-*") if open(path, "rb").read() == PHOTO]
actual_hash = read_photo_hash()
report_result(actual_hash == expected_hash, "the photo", f"{'the photo' if actual_hash == expected_hash else actual_hash[:150]}; intact files: {intact_names}")
