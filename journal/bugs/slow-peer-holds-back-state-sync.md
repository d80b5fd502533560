# A trickling state sync blocked the sync with a fast peer

The stress tester, a model, confirmed it from the journal. A node receives one snapshot at a time, and moved it only from a link that stopped answering.

A snapshot now moves by [the common rule](slow-peer-holds-back-history.md) once a chunk has been in flight for a second, or none has begun for ten. The longer wait keeps a sender that scans unchanged rows from being taken for a slow one. `TestSlowSnapshotMovesToAnotherPeer` shows it. A move drops the chunk in flight, and a peer that cannot continue the staged parts starts from the first row.

**Cost.** Not measured.
