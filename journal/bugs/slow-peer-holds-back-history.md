# Pending history stayed on a slow link

The sync tester, a model, found it. The one request for history moved only from a closed or unresponsive link, and `sync` with a fast peer waited for it.

Log requests, history and snapshots are now all a `transfer`, which one function moves by rate. The case's `sync` takes 1.2 s; `TestSlowHistoryMovesToAnotherPeer` shows it. A move drops the segment in flight.

**Cost.** Not measured.
