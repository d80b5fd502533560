# `restore` after a merge omitted a retyped edit

The history tester, a model, found it on running nodes. After an edit, two retypes and a deletion on a branch, `restore` showed the old value.

**Cause.** `findLastEdit` ignored a retype's conversion even if it converted an unmerged edit, or repeated one in another column of its group.

**Fix.** It ignores only the conversion of a default, or of a value that the row had at the last merge. The conversion's origin tells which.

**Test.** `internal/testing/sim/testdata/restores_of_retyped_edits`.

**Cost.** That of [last values](restore-after-merge-shows-corrected-dose.md).
