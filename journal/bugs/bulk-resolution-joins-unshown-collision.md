# "Select all" joined two patients that no page had shown

Found by the console tester, a model. A collision on the second page was kept with 25 ordinary conflicts: one patient was discarded, and the other got her prescription.

**Cause.** `checkBulkDecision` accepted any preview, although a preview names a conflict without its values.

**Fix.** It also needs the conflict's revision, or its listing. With `skip_changed`, an unshown collision and its children's conflicts stay open; for a request with `revisions`, also one without children.

**Test.** `TestConsoleLeavesOpenACollisionThatItDidNotShow`.

**Cost.** A dry run no longer suffices to resolve such collisions in bulk. The console resolves collisions a page at a time.
