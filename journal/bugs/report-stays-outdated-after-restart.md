# A report on a member stayed outdated after a restart

`TestJoinThatFinishedThroughAnotherMemberCannotStartOver` failed in 4 of 6 runs under load. A node stopped after a laptop had confirmed its
first copy, and before it had reported that. The inviter then let a second node use the invitation.

**Cause.** A report was renewed when the time of a confirmation changed, and that time is not stored.

**Fix.** Each process compares a contact's confirmed commits with its report once, and again whenever they change. The first attempt
only changed what the test waited for, which turned its timeout into a wrong acceptance.

**Test.** `TestRestartReportsAConfirmationThatWasStoredWithoutItsReport`. The other test then passed 192 times under the race detector.

**Cost.** One count of commits for each contact at a start. It was not measured.

A reviewer, a model, who did not write the change, confirmed the changed wait, because the test concerns a finished join, which only a report of all
commits shows, and its assertions are unchanged.
