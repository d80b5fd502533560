"""The record of a run, one JSON object a line, and the schema that its entries refer to."""
import hashlib
import json
import random
import threading
import time
from pathlib import Path
from typing import Any

Entry = dict[str, Any]

MAX_AS_OF_AGE_SECONDS = 15
CLINIC_BY_SCOPE = {"north": 1, "south": 2}
# The columns that a snapshot reads. Each row has a unique `tag`, which is also the first value of its edited cells.
COLUMNS = {
    "events": ["tag"],
    "drugs": ["tag", "balance"],
    "counters": ["tag", "value"],
    "patients": ["tag", "id", "clinic_id", "transfer", "phone", "last_seen", "balance"],
    "visits": ["tag", "id", "patient_id", "note"],
    "prescriptions": ["tag", "id", "visit_id"],
    "referrals": ["tag", "id", "patient_id"],
    "allergies": ["tag", "patient_id"],
    "photos": ["tag", "id", "patient_id"],
}
# For each child table, its foreign key's column and the parent table.
PARENTS = {table: ("patient_id", "patients") for table in ("visits", "referrals", "allergies", "photos")}
PARENTS["prescriptions"] = ("visit_id", "visits")

PATIENT_KEY = "FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE"
SCHEMA = [
    "CREATE TABLE events (tag VARCHAR(64) PRIMARY KEY, session VARCHAR(48) NOT NULL, sequence INT NOT NULL)",
    "CREATE TABLE drugs (tag VARCHAR(64) PRIMARY KEY, balance BIGINT NOT NULL DEFAULT 0)",
    "CREATE TABLE counters (tag VARCHAR(64) PRIMARY KEY, value INT NOT NULL)",
    "CREATE TABLE patients (id INT AUTO_INCREMENT PRIMARY KEY, tag VARCHAR(64) NOT NULL UNIQUE, role VARCHAR(16),"
    " clinic_id INT COMMENT 'mesh:group=clinic', transfer VARCHAR(64) COMMENT 'mesh:group=clinic', phone VARCHAR(64),"
    " last_seen VARCHAR(64), balance BIGINT NOT NULL DEFAULT 0)",
    f"CREATE TABLE visits (id BIGINT AUTO_INCREMENT PRIMARY KEY, tag VARCHAR(64), patient_id INT, note VARCHAR(64), {PATIENT_KEY})",
    "CREATE TABLE prescriptions (id INT AUTO_INCREMENT PRIMARY KEY, tag VARCHAR(64), visit_id BIGINT,"
    " FOREIGN KEY (visit_id) REFERENCES visits (id) ON DELETE CASCADE)",
    f"CREATE TABLE referrals (id INT AUTO_INCREMENT PRIMARY KEY, tag VARCHAR(64), patient_id INT, {PATIENT_KEY})",
    f"CREATE TABLE allergies (patient_id INT, tag VARCHAR(64), PRIMARY KEY (patient_id, tag), {PATIENT_KEY})",
    f"CREATE TABLE photos (id INT AUTO_INCREMENT PRIMARY KEY, tag VARCHAR(64), patient_id INT, image LONGBLOB, {PATIENT_KEY})",
    "CREATE TABLE logins (id INT AUTO_INCREMENT PRIMARY KEY, tag VARCHAR(64), use_count INT NOT NULL DEFAULT 0)",
    "CALL mesh_set_local('logins')",
    "CALL mesh_set_policy('drugs', 'balance', 'sum')",
    "CALL mesh_set_policy('patients', 'balance', 'sum')",
    "CALL mesh_set_policy('patients', 'last_seen', 'latest')",
    "CALL mesh_set_policy('photos', 'image', 'lazy')",
    "CALL mesh_set_scope_root('patients', 'clinic_id')",
    *(f"CALL mesh_set_scope_table('{table}', 'shared_writable')" for table in ("drugs", "counters")),
    "CALL mesh_set_scope_table('events', 'shared')",
    *(f"CALL mesh_set_scope('{scope}', '[{clinic}]')" for scope, clinic in CLINIC_BY_SCOPE.items()),
]


def generate_photo(tag: str) -> bytes:
    """Return the image of the photo `tag`. It exceeds 16 KiB, so it is stored as a lazy value."""
    generator = random.Random(tag)
    return generator.randbytes(generator.randrange(17_000, 90_000))


def hash_bytes(value: bytes) -> str:
    return "sha256:" + hashlib.sha256(value).hexdigest()


class Recorder:
    def __init__(self, path: Path) -> None:
        self.file = path.open("w", buffering=1)
        self.lock = threading.Lock()

    def append_entry(self, entry_type: str, **fields: Any) -> None:
        """Append an entry whose `end` is the current time. Binary values are recorded as their hashes."""
        line = json.dumps({"type": entry_type, "end": time.time(), **fields},
                          default=lambda value: hash_bytes(value) if isinstance(value, bytes) else str(value))
        with self.lock:
            self.file.write(line + "\n")


def read_entries(path: Path) -> list[Entry]:
    with path.open() as file:
        return [json.loads(line) for line in file]
