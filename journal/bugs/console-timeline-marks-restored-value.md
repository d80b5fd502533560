# A row's timeline marked a restored value as a conflict

**Found by** the console tester, a model.

**Symptom.** After `restore`, the timeline, `meshdb history` and `meshdb show` marked the restored edit as pending, although no conflict was
open.

**Cause.** A restore repeats each surviving edit as a pending version, and history took every pending version for a conflict.

**Fix.** The highest value that a resolution writes to the row that it shows or keeps is not marked.

**Test.** `TestConsoleTimelineShowsNoConflictForARestoredValue`.

**Cost.** None.
