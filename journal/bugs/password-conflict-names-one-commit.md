# A conflict over a password named one commit, which could be the standing one

The accounts tester, a model, found it on running nodes. The console presented that commit as not applied, and `conflicts --commit` missed the other.

**Cause.** A schema conflict had one commit, chosen by its clock. The signed records decide which password stands, by another order.

**Fix.** The conflict lists each commit under `changes`, and calls none of them unapplied.

**Test.** `TestConcurrentCredentialsOpenAConflict`.

**Cost.** One more field of a conflict's detail.
