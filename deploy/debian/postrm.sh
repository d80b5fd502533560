#!/bin/sh
# Even a purge keeps /var/lib/meshdb and its owner, because it can hold the only copy of an edit.
set -e
if [ -d /run/systemd/system ]; then
  systemctl daemon-reload
fi
