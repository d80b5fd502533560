# A synced `REVOKE` did not stop a running procedure

The privileges tester, a model, noted that the later statements of a procedure still ran. The grant tables were loaded only when a command started, so an idle node kept the old ones.

Each statement of a procedure now loads them if they have changed, and fails for a dropped account. `TestSyncedRevocationStopsRunningProcedure` in internal/sql/engine shows it.
