# `repair --peer` took rewritten rows off a review list

The operator tester, a model, inserted a child row on an offline laptop while the server reverted its parent's change. After a repair that gave
the insertion a new ID, the revert's review list was empty.

`repair` syncs before it rewrites, so the new commit had the revert as an ancestor, and seemed to have been written by somebody who knew of it.
Rewriting first was no option, since the sync shows which commits need no rewriting.

A rewritten commit now carries the setting with which branch merges and long transactions name the state that their author saw. Behind an
unreadable commit that state is unknown, and the list then errs towards more rows.
`TestRewrittenRowsStayOnAReviewListOnlyIfTheirAuthorHadNotSeenTheRevert` in `internal/recovery/repair` shows it. The cost is a few commit IDs in each rewritten commit.
