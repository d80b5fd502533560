# Open: deleting one's own new row hides another node's row

The history tester, a model, found it on running nodes. Two nodes inserted key 1. One gave its row key 2, and the other deleted its own. Both rows are hidden, and a `delete` conflict holds the moved one,
which `restore` shows. The merge of a branch that inserted and deleted a key hides an offline node's insert in the same way.

**Cause.** Concurrent inserts of one key are one row, so that seed data counts once. A deletion hides that row. Its tags say which insert it removed, but not whether the other insert is the same entity.

## Attempts

**A digest of the inserted values** (`experiments/concurrent-inserts-and-merges/insert-digests.patch`). A deletion and a key update record a hash of the row's inserted values. A deletion does not hide a row if no version of
that has seen the deleted insert, the digests differ, and the row has moved or a merge delivered the deletion. `histories.py`, beside the patch, gave these results on running nodes:

| History | Without the patch | With it |
|---|---|---|
| Either script | Hidden, in a conflict | Right |
| Two nodes load one seed row; one moves it and the other deletes it | Hidden, in a conflict | The same |
| The same, but a column has the time of the insert | Hidden, in a conflict | **The deleted row returns, without a conflict** |
| A branch loads and deletes a seed row that an offline node has loaded and edited | Hidden, in a conflict | **It returns, without a conflict** |
| A third node gave the deleted patient a visit, and the other patient moves back to key 1 | Two conflicts | **The visit is the other patient's, without a conflict** |
| The same visit, and `restore` of its conflict | Three conflicts | **The visit moves to the other patient, without a conflict** |
| The moved row was edited first | Hidden, in a conflict | The same: its inserted values are gone |

The wrong patient could be prevented by treating the deletion as a separation, and the edited rows by a digest in every insert. The third line cannot: a seed row with a `created_at`, as frameworks write it, and two patients who differ
in one column give the same commits. The first must stay deleted and the second be shown. So a rule is silently wrong for one of them, or opens a conflict for both, as today. A permanent hash of a deleted row's values would also let a
reader of the marker test guesses of them.

**No marker for a branch's own deleted row.** This was not built, because `testdata/restored_branches` has the counterexample: a copy of the branch from a backup can still merge the insert, and only the marker keeps that row deleted.

**Test.** The scripts of `test/knownbugs/testdata/open/moved_rows`, expected to fail.
