# An older bundle confirmed a commit that its writer had lost

The operator tester and the fault tester, both models, found it on running nodes. After a repeated or swapped bundle, `status` reported a second copy that did not exist, and `gc` pruned the commit.

**Cause.** The vector of every bundle was recorded as a confirmation.

**Fix.** A superseded bundle confirms nothing. So that a writer whose clock went back can still confirm, each bundle repeats the time of the last one that its writer read, which the recipient compares with its own clock.

**Test.** `TestSupersededBundleConfirmsNothing`, `TestAnswerConfirmsAlthoughItsWritersClockWentBack`.

**Cost.** One optional field in the header, and a local key for each writer. A writer whose clock went back confirms only after a round trip.
