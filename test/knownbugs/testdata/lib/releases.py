"""Nodes that start under the release MESHDB_FORMAT_3, and are upgraded."""

import os
import subprocess
import threading
from typing import Any

import harness

CURRENT_BINARY = harness.BINARY
THREAD_STATE = threading.local()


class SelectedBinary(os.PathLike[str]):
    """The path of the binary that the calling thread's node runs."""

    def __fspath__(self) -> str:
        return getattr(THREAD_STATE, "binary", CURRENT_BINARY)


harness.BINARY = SelectedBinary()


class VersionedNode(harness.Node):
    def __init__(self, name: str, inviter: harness.Node | None = None, is_format_3: bool = False) -> None:
        self.binary = os.environ["MESHDB_FORMAT_3"] if is_format_3 else CURRENT_BINARY
        super().__init__(name, inviter)

    def run_command(self, *arguments: str, **options: Any) -> subprocess.CompletedProcess[str]:
        THREAD_STATE.binary = self.binary
        return super().run_command(*arguments, **options)

    def start_process(self, *flags: str) -> None:
        THREAD_STATE.binary = self.binary
        super().start_process(*flags)

    def upgrade_release(self) -> None:
        self.stop_process()
        self.binary = CURRENT_BINARY
        self.start_process()
