#!/bin/sh
# Creates the account and the data directory. An upgrade restarts a running node; a first installation has no node to start yet.
set -e
[ "$1" = configure ] || exit 0
getent passwd meshdb >/dev/null || useradd --system --user-group --home-dir /var/lib/meshdb --shell /usr/sbin/nologin meshdb
[ -d /var/lib/meshdb ] || install -d -o meshdb -g meshdb -m 700 /var/lib/meshdb
if [ -d /run/systemd/system ]; then
  systemctl daemon-reload
  systemctl try-restart meshdb.service
fi
