# `repair` after a failed start returned deleted node-local rows

**Found by** the operator tester, a model. The write-ahead log was destroyed after a large transaction and a later node-local deletion. If `status` or `serve` ran first, `repair` succeeded without `--allow-partial`, and showed the row.

**Cause.** That start records the rollback, empties the watermark, and fails with the same finding as `unreadable`. `repair` replaced the recorded finding by that error, and reads the number of node-local writes only from a rollback.

**Fix.** It keeps the recorded rollback beside the error.

**Test.** `repair_after_failed_start_returns_deleted_local_rows.py`.
