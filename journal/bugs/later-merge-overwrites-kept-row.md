# A later merge wrote the edits of a branch's row to the row that it had replaced

A fixer, a model, found it while varying [a related history](second-merge-replaces-kept-row.md), and repeated it on running nodes. A branch deleted a patient and gave the key
of her visit to another patient's. The merge kept the node's visit. The branch then changed the dose of its own, and the next merge overwrote the
dose of the node's, with no conflict. A deletion, replacement or key update on the branch removed the node's visit.

**Cause.** A merge expects every version of the base that the branch has superseded, also those of a row that an earlier merge has left in place.

**Fix.** If the node's row has a lower generation and another identity than the branch's, the change is pending (`hasReplacedRow`).

**Test.** `internal/testing/sim/testdata/merges_after_pending_replacements`.

**Cost.** Until the branch is refreshed, each merged edit of its row adds a version to an `update` conflict, also after somebody has chosen the branch's values.
