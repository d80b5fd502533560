# A repeated join was locked out later

The fleet tester, a model, found it. If the second member had not heard of the cut enrolment, it enrolled a second key. When the members synced, the lost key could win by clock, and the node was refused with its edits unsent.

Both attempts now present [the same key](join-retry-through-other-member-refused.md). `TestCutJoinKeepsItsKeyForAnyMember` shows it with a clock that is an hour ahead.

**Cost.** Not measured.
