"""Flips a bit in, or zeroes a sector of, one of the last records of a store's write-ahead log or the middle of its largest table.

Usage: damage.py STORE_DIRECTORY log|table bit|sector
"""

import pathlib
import re
import sys

SECTOR_BYTES = 512
WHOLE_RECORD_TYPE = b"\x09"
FOLLOWING_RECORD_COUNT = 20
PAYLOAD_OFFSET = 16

directory, target, kind = sys.argv[1:]
if target == "log":
    path = max(pathlib.Path(directory).glob("*.log"))
    content = bytearray(path.read_bytes())
    headers = list(re.finditer(re.escape(WHOLE_RECORD_TYPE + int(path.stem).to_bytes(4, "little")), bytes(content)))
    offset = headers[-FOLLOWING_RECORD_COUNT - 1 :][0].start() + PAYLOAD_OFFSET
else:
    path = max(pathlib.Path(directory).glob("*.sst"), key=lambda table: table.stat().st_size)
    content = bytearray(path.read_bytes())
    offset = len(content) // 2
if kind == "bit":
    content[offset] ^= 1
else:
    offset -= offset % SECTOR_BYTES
    content[offset : offset + SECTOR_BYTES] = bytes(SECTOR_BYTES)
path.write_bytes(content)
print(f"damaged a {kind} of {path} at offset {offset}")
