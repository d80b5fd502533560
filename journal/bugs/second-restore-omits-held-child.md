# A second `restore` omitted a child that the first held in a conflict

The second core tester, a model, found it on running nodes. After `restore`, a revert of that resolution and a second `restore`, a child whose other parent had been
replaced was neither shown nor in a conflict.

**Cause.** The child kept its first deletion, and the parent had the revert's, so the child counted as separately deleted.

**Fix.** That of [the NULL reference](second-restore-leaves-reference-null.md).

**Test.** `internal/testing/sim/testdata/repeated_restores`.

**Cost.** Speed was not measured.
