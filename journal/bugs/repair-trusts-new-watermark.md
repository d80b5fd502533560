# `repair` trusted a watermark that a failed start had written

A rerun of the operator tester's table damage checker, by the model that fixed `repair`, destroyed the watermark and the newest table, ran a
query, and repaired. Commits were gone, and the report claimed a complete list with no loss.

The query's start wrote a new watermark before it failed. That named no commit, which `repair` took to mean that there had been none. A watermark
with neither a commit nor a count now counts as lost, so the report admits unknown losses.
`TestLostWatermarkAdmitsUnknownLossesAfterAFailedStart` in `internal/recovery/repair` shows it. An older store that never committed gets the same caution.

**Cost.** Not measured.
