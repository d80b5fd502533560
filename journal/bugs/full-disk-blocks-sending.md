# A node with a full disk could not send its commits

The fault tester, a model, found it. A merge that failed for lack of space ended the whole link, so a laptop uploaded a fraction of a second on each connection.

The link now stops receiving, and ends with the same error once the peer has confirmed everything or has requested nothing for 5 s. That covers snapshots and history too. The case's 50,000 rows arrive in 5 s; `TestFullDiskEndsALinkOnlyAfterItsUpload` shows it. The error is reported that much later.

**Cost.** Not measured.
