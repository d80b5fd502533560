# "Select all" joined two patients that no page had shown

Found by the console tester, a model. A collision on the second page was kept with 25 ordinary conflicts: one patient was discarded, and the other got her prescription.

**Cause.** `checkBulkDecision` accepted any preview, although a preview names a conflict without its values.

**Fix.** It also needs the conflict's revision, or its listing. With `skip_changed`, an unshown collision and its children's conflicts stay open; for a request with `revisions`, also one without children.

**Test.** `TestConsoleLeavesOpenACollisionThatItDidNotShow`.

**Cost.** A dry run no longer suffices to resolve such collisions in bulk. The console resolves collisions a page at a time.

## Two ways around that fix

The next console tester, a model, found both.

- A bulk `keep` of `foreign_key` conflicts accepted the collision's child. The collision then had no uncertain child, and a second bulk `keep` decided it. Now any child protects a collision, and an unshown child is accepted only
  together with its parent's decision. `TestBulkResolutionsJoinNoUnshownCollisionInSteps` shows it.
- A login that had listed nothing fell back to the listings of its account, and so to a colleague's. A collision now needs the client's own listing; `new_login_uses_colleagues_listing.py` shows it. A connection pool must list and resolve on one connection.

A third tester, a model, then found children that the search missed: one that is hidden in a `delete` conflict, and one that refers to the losing insert's `UNIQUE` value.
The first attempt protected every collision in a table that a foreign key refers to. That refused the bulk `choose` of 50 childless seed rows in `TestResolveAllIsOneCommit`, which is ordinary use, and was undone.
A collision is now also protected while a child table has a `delete` conflict, a conflict on its reference, or an orphan of a `UNIQUE` value. That is conservative: such a conflict can be of another patient.

The fourth tester, a model, did the same on a scoped laptop, whose child was in a `full_only` table. A scoped node can lack any child, so there every collision of a referenced table is protected. `scoped_bulk_keep_joins_collision.py` shows it.
