# `repair` printed "No edit is lost" after losing commits

The operator tester, a model, truncated both the write-ahead log and a table, ran `status`, and then `repair`. Ten acknowledged commits were
gone, and neither command named the log.

The first start rolled the log back, moved the ID of the last commit from the watermark into `damage.json`, and then failed on the table.
`repair` used only the one finding that opening the store returned, and the new watermark, which named no commit.

When its copy of the store does not open, `repair` now also reads all findings recorded in it. `TestLostCommitsAreListedAfterAFailedStart`
in `internal/recovery/repair` shows it. The fix has no cost in speed or format.
