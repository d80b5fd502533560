# A cut readmission left a node without SQL

The operator tester, a model, found it. `join` on a directory that already held data replaced the heads that complete its first copy by the member's current ones. If the sync after it was cut, the node answered no SQL until it reached a peer, and `accept-loss` did not help.

The identity file now keeps the heads of earlier joins too, and any one set completes the first copy. `TestCutReadmissionLeavesANodeReady` shows it. The field is optional, so earlier identity files are read unchanged.

**Cost.** Not measured.
