# A cut `meshdb sync` discarded a commit that had arrived whole

The sync tester, a model, found it. On a stopped directory the command exited at the cut, which cancelled the merge of the last complete commit. Runs that were always cut shortly after a large commit never advanced.

A network without a listener now stores what has arrived before `Sync` returns its error. `TestCutSyncWithoutAListenerStoresWhatHasArrived` shows it. The error is reported later by the time of that merge.

**Cost.** Not measured.

The test failed once on an overloaded machine, and not in 500 further runs. Its proxy closed the socket with unread requests, which resets the connection and can
discard bytes that were forwarded but not read. That is the likely cause, not a confirmed one. The proxy now ends its side in order for this test.

A reviewer, a model, who did not write the change, confirmed the smaller commits and the orderly close, because the test still fails in 20 of 20 runs
without the fix, and bytes that a reset discards have not arrived. The orderly close had applied to every test of the proxy, and is now an option that
only this test sets.
