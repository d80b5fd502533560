# A repeated sync never got past a large commit

The sync tester, a model, found it. The part of a commit that had arrived was only in memory, so `meshdb sync` on a stopped directory restarted a commit of 4 MB on every cut connection.

The node now writes that part to `partial-items/` in its store when the process stops or the outage passes five minutes, and offers it on the next link to the same member for a day. The case finishes in 4 runs; `TestLargeCommitResumesInAnotherProcess` shows it. A process that is killed still loses the part.

**Cost.** Not measured.
