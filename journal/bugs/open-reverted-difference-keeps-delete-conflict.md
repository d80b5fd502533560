# The revert of a difference in a deleted row leaves a needless conflict

A developer, a model, found it with `TestPolicyHistories` (seeds 5327 and 5647, of 1,100 from seed 5000).

**Symptom.** A merge adds a difference to a row that the node has deleted, which is a `delete` conflict. The revert of the merge leaves that conflict open. Nothing is lost, and `keep` closes it.

**Cause.** The revert cancels the term with another, and any term of a deleted row that is not pending is a conflict.

**Attempts.** None; there was no time. The revert could write both terms as pending. It must then still reopen the conflict when it is undone.

**Test.** `TestOpenPolicyHistoriesStillFail`.
