# A scoped node's cascade deleted the child of an earlier row

**Found by** `TestFleetKeepsPromisesUnderFaults`, once: an acknowledged meal was missing. With five to ten times the rates of beds and meals, 2 of about 60 runs repeated it.

**Wrong guesses.** A phantom that the move of a transaction's snapshot overlooks; a child that `repair` gives another parent; two disk losses that the checker does not combine.
Both records had no fault near the event. The meal's deletion marker named the second replacement after it, on a scoped node, in the run's first second.

**Cause.** The laptop replaced a parent, and then downloaded a child of the old row from a server that lacked the replacement, and so sent no verdict. The laptop opened no conflict, because a parent
that it cannot find may be outside its scope. A cascade asked which row a child means only if the table had a conflict. So the next replacement deleted the child, and only while the table had no other conflict.

**Fix.** On a scoped node, referential actions always read the child's marks. The conflict also opens at once if the node holds the deletion of the row that a reference to a primary key means.
All 18 cases of `TestChildOfAParentThatTheTailReplacedDoesNotFollowTheNewRow` failed before.
