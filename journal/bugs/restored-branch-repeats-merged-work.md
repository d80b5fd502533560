# Open: a restored branch that is merged before its first sync repeats merged work

The manual listed it as a limit, and a fixer, a model, reproduced it on running nodes. A branch set a phone, was backed up, corrected the phone, and was merged. The restored node merged the branch again.
The first phone is then shown, in an `update` conflict with the correction. Nothing is lost. A node from `meshdb backup` waits for its lost commits, so this needs `accept-loss` or a copied directory.

**Cause.** A merge writes the branch's versions again under its own ID. Neither merge can supersede the other's copies, and no later edit of one copy names the other.

**Attempt** (`experiments/concurrent-inserts-and-merges/origin-order.patch`). Of two merged versions whose origins are in one epoch, the later origin is shown, and they do not compete. `histories.py`, beside the patch, gave:

| After the backup | Without the patch | With it |
|---|---|---|
| The lost copy corrects the phone | The first phone, in a conflict | Right |
| The lost copy reverts the last edit before the backup | That edit, in a conflict | **That edit, without a conflict**: a revert keeps the older origin |
| A clinic edits the phone that the lost copy has merged | A conflict | The same |
| The restored copy corrects the phone | A conflict | The same: its epoch is new |

A mark that names the branch's replaced versions would correct the second and the last line. The third is the usual one, and there the row keeps no trace of the first merge, unless every later write inherits such marks for good.
Only the merges' settings show the overlap. Rows would have to be derived again when one arrives, also on scoped nodes, which lack them. That was not built.

**Test.** `test/knownbugs/testdata/open/restored_branches/merge_before_first_sync_repeats_work.py`, expected to fail.
