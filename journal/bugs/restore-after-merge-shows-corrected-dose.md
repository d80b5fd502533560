# `restore` after a merge showed values that the branch had corrected

A tester, a model, found it on running nodes. A branch corrected a dose and later deleted the prescription. After the merge, `restore` showed the dose from
before the correction, with no conflict.

**Cause.** A merge is one commit of net changes, and an operation cannot supersede its own writes. So the tombstone had the node's values.

**Fix.** The merged deletion has the branch's edits as *last values*: writes that go to the deletion's history record and never into the row. A tombstone
prefers them, and a revert or diff ignores them. A marker's checksum covers them, so older values on a late node do not pass for them.

**Open at first.** A restore relates deleted rows by their references, so these edits are omitted: of a value that a foreign key refers to, of a reference to
a `UNIQUE` value, and of a reference to a key whose row the merge omits. So are the edits of a row that the branch replaced, or that the node has deleted or given another key.
The revert of the merge's revert deletes the node's values, which `restore` then shows.

**A failed attempt** gave a referenced `UNIQUE` value to the tombstones of a parent and all of its children, if each child had followed the edit, or else to none. The script's steps passed in the simulator, but
`restore` then omitted children that it had returned before: one whose primary key holds the reference, one that the branch had replaced, and one that
[another node's deletion had removed under the older value](restore-omits-child-of-older-referenced-value.md). The last is fixed; the attempt was not repeated.

**Test.** `internal/testing/sim/testdata/restores_of_last_values`.

**Cost.** A deletion stores the edited columns. The encoding is unchanged: a last value is a derived write with the flag `ReplacesDeleted`. As after the same
statements on a node, a late node that gets only the marker cannot restore the row. Speed was not measured.

A reviewer, a model, who did not write the change, confirmed that the reference skips last values: they are no versions of the row, and every other write with that flag is pending.
On running nodes, last values that a retype had made unfit were restored into `schema` conflicts, and `verify` passed.

**State under format 5.** A model ran the shapes again. `restore` now shows the correction of a referenced value, and that of a row which the branch replaced or the node gave another key.
The [two remaining shapes](restore-after-second-deletion-shows-corrected-dose.md) are fixed too.
