# A second key update from one key showed a deleted row

The merge tester, a model, found it on running nodes. A server deleted a row. A laptop gave that row another key, and then a later row with the same key
too, as two runs of `SET id = id + 1` do. The deleted row was shown, beside a `delete` conflict at its old key.

**Cause.** A key records only its last move, so nothing said where the first row went.

**Fix.** A removal that is concurrent with the move of a later row names the generations that it removed, and a scan of the table finds the row with such a mark.
The scan also runs if the records of moves lead to no row. Keeping every move of a key was rejected: its presence would grow without bound. A new spelling of the
key now keeps the marks, and a merge records the move of the node's row instead of that of a later row on the branch.

**Test.** `internal/testing/sim/testdata/key_shifts`.

**Cost.** It is part of semantics version 3. While such a conflict is open, each commit that moves, restores or reverts a row of the table scans that table once, and so
does a listing of its conflicts. Speed was not measured. Its regressions have [their own entry](unrelated-removal-hides-moved-row.md).

A reviewer, a model, who did not write the change, confirmed the new results in `key_updates`, because two old ones showed a moved row that a concurrent `REPLACE` had
removed, the new ones hold its values in a conflict, and the third differs only in a deletion's priority.
