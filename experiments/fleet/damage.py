"""Flips a bit in, or zeroes a sector of, one of the last records of a store's write-ahead log or the middle of each table.

Usage: damage.py STORE_DIRECTORY log|table bit|sector
"""

import pathlib
import re
import sys

SECTOR_BYTES = 512
WHOLE_RECORD_TYPE = b"\x09"
FOLLOWING_RECORD_COUNT = 20
PAYLOAD_OFFSET = 16


def list_records(directory: pathlib.Path) -> list[tuple[pathlib.Path, int]]:
    """Returns the file and an offset in the payload of each record whose header has its file's log number."""
    return [
        (path, header.start() + PAYLOAD_OFFSET)
        for path in sorted(directory.glob("*.log"))
        for header in re.finditer(re.escape(WHOLE_RECORD_TYPE + int(path.stem).to_bytes(4, "little")), path.read_bytes())
    ]


def damage_file(path: pathlib.Path, offset: int, kind: str) -> None:
    content = bytearray(path.read_bytes())
    if kind == "bit":
        content[offset] ^= 1
    else:
        offset -= offset % SECTOR_BYTES
        content[offset:offset + SECTOR_BYTES] = bytes(SECTOR_BYTES)
    path.write_bytes(content)
    print(f"damaged a {kind} of {path} at offset {offset}")


store_directory, target, damage_kind = pathlib.Path(sys.argv[1]), sys.argv[2], sys.argv[3]
if target == "log":
    damage_file(*list_records(store_directory)[-FOLLOWING_RECORD_COUNT - 1], damage_kind)
else:
    for table in store_directory.glob("*.sst"):
        damage_file(table, table.stat().st_size // 2, damage_kind)
