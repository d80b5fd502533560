# `separate` gave an edit to the other patient, and lost one against `keep`

The identity tester, a model, found both. An allergy that was recorded for the shown Eve stayed with Dan, in no conflict, if its column was added or had a policy. A concurrent `keep` of Eve left Dan's values in no table or conflict.

**Cause.** The marker declared each shared edit decided. The separation wrote nothing of the insert that stayed, so `keep` superseded all of it.

**Fix.** A shared edit is the same conflict whether it precedes the separation or follows it. The separation writes a reserve copy of each remaining value that differed, which competes only with a resolution's outcome.

**Failed attempt.** Plain pending copies conflicted with every concurrent edit of Dan, and became strays of a concurrent separation. Copies of all remaining inserts outranked their pending originals,
and the revert of a later `choose` then lost its conflict. So of three inserts, only the shown one is repeated.

**Cost.** A conflict for each shared edit.

**Test.** `testdata/shared_edits`.
