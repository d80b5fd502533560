# A sync with another peer cleared the mark of an interrupted download

The console tester, a model, found it. After a cut download, a sync with a laptop that lacked the same commits showed "Complete as of" a later time, with 400 rows absent. The state described only the last links.

A laptop now stores the commits that it awaits from each member that it dialled. Its state stays `interrupted`, and its time of completeness does not advance, until it holds them, a sync with that member completes, or the member is revoked. `TestSyncWithAnotherPeerKeepsTheMarkOfAnInterruptedDownload` and the browser test `TestConsoleFollowsAReturnToItsEnd` show it. A server is not marked, since some laptop's upload is nearly always unfinished.

**Cost.** Not measured.
