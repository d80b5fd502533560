# `keep` of a deletion hid a concurrent insert of that key

The intent oracle found it (`-survey mixed`, seed 31401541). One node discarded the edit of a deleted row. Another, which had seen the deletion, inserted a new row with its key. That row was then hidden, in a `delete` conflict.

**Cause.** A deletion hides every later row of its key until an insert that has seen it closes its range. `keep` writes the deletion again, so that a concurrent `restore` is a conflict, and that copy had the open range.

**Fix.** A resolution's copy hides no later row beside a closed copy of the same deletion. Writing a closed copy at once was rejected: a late `REPLACE` that had not seen the deletion would return the row.

**Cost.** A merge rule, and a flag. A resolution of format 4 still hides the row, in that conflict.

**Test.** `internal/testing/sim/testdata/kept_deletions_of_reused_keys`, and that seed.

**A fault of the fix.** The rule at first applied to the resolutions of format 4 too. In 3 of 3,000 saved stores of that format (63222, 64310 and 65535), `AS OF` then showed a row that the upgraded table lacked.
A resolution now flags its copy, and the rule needs that flag. `TestSavedStoresOfFormat4` has the first two.
