# A second `restore` omitted the children of a dropped foreign key

The second core tester, a model, found it on running nodes. A deletion cascaded, and the foreign key was dropped afterwards. After `restore`, a revert of that
resolution and a second `restore`, only the parent was back.

**Cause.** `orderDeletion` compared the drop with the revert, which had seen it, and not with the first deletion.

**Fix.** It also orders [the deletions that a revert put back in effect](second-restore-leaves-reference-null.md).

**Test.** `internal/testing/sim/testdata/repeated_restores`.

**Cost.** Speed was not measured.
