# The audit of a lost laptop silently omitted commits

The operator tester, a model, found it. A laptop deleted rows, had a colleague confirm that, ran `gc`, and then gave the server the deletion by state sync. `log --node laptop --since 1h` listed nothing and exited 0.

The server never had that commit, so it cannot list it. A search by arrival now counts the commits that arrived in the period and are not retained; the command warns of them, and the API returns `unlisted_commit_count`. `TestSearchByArrivalCountsTheCommitsThatItCannotList` shows it. The commit can be read and reverted on a member that retains it, but a later sync does not fetch it from there.

**Cost.** Not measured.
