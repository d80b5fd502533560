# Six random histories show a wrong total under `sum`

A developer, a model, found them in a survey after [another fix](merged-sum-revert-lost-against-undone-revert.md). They fail with the same totals without it. None is traced or fixed, so the test's ledger can also be at fault.

- `TestSumHistories` fails for 6 of about 480 seeds from 1000: 1061, 1124, 1356, 1436, 1457 and 1461. The total differs from the ledger's, without an update conflict.
  In 1356, one revert on a branch both deletes the row and undoes a revert, and the merge withholds that deletion.
- `TestPolicyHistories` fails for 1 of 200: seed 1067 lacks a `delete` conflict that the reference expects.

Replay one with `go test ./internal/testing/sim -run '^TestSumHistories$' -seed 1356 -histories 1`.
