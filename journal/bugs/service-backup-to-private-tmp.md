# Under the systemd unit, a backup to `/var/tmp` would vanish

The second operator tester, a model, found this by reading. The node writes its backups itself, and the unit gave it private temporary
directories, which systemd deletes when the service stops.

The unit no longer sets `PrivateTmp`. A serving node uses no temporary directory, and `ProtectSystem=strict` makes those read-only, so such a
backup should fail with an error. No test shows this, and it was not run under systemd.

**Cost.** Not measured.
