# `repair` repeated other drops whose copy was lost

A review, by a model, noted it. [Omitting a drop after a lost commit](repair-repeats-drop-of-lost-copy.md) did not cover `DROP DATABASE`, or a drop whose name a later commit used
again. Only a revert could then show the data, and only until collection; a repeated erasure removed it.

**Cause.** A match of names decided whether the data was protected.

**Fix.** Every drop of a table or column that existed at the loss is protected, unless a later commit restores it. It is omitted, or, if its name is needed, repeated as having seen
no row, so that a `schema` conflict holds each. The names now only choose between those two. The erasure is omitted in both.

**Test.** `TestDropAfterALostCopyIsNotRepeated`. Its cases with a reused name expected no conflict, which was the fault; they now expect the row's.

**Cost.** After an unrelated lost commit, such a migration opens a conflict for each row. A `DELETE` after a lost copy is still repeated: omitting every deletion would lose readable edits.

A reviewer, a model, who did not write the change, confirmed that expectation, because the repeated drop removed the only copy of the dose without a conflict, and
the earlier cases still compare the exact rows and conflicts.
