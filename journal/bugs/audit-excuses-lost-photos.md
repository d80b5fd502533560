# The promise audit excused lost photos, and a damage test avoided the arrival log

**Found by** a review of loosened checks, by a model.

- The audit accepted an unreadable photo after any later disk fault of its writer. It now needs a replacement of that disk by one from before the write, or a `repair` that names the value.
  It also checks `AS OF` a time against the disk that the node had then, and updates a node-local row. One run of 150 s with all kinds of fault (seed 7701) had no violation.
- A test's offset had been moved out of the arrival log, because the node did not start with that block unreadable. That is still so, and the manual now says it. No edit is lost:
  `TestDamageOfTheArrivalLogLosesNothing` requires the report, an exact or refused `AS OF`, and all rows after `repair`.
  An attempt restarted the arrival log at such a start, without reading it. At two offsets the node then took writes, but its next sync failed on the damaged block, and at the third it still did not open. It was undone.

A later change, by a model, closed the rest of the audit's gaps:

- It carries bundles between any node and a server, across the cuts, and fails unless one delivers a photo.
- After each fault it asks that node `AS OF` six times from around the fault, and each snapshot checks the updates of node-local rows.
- A lost photo also needs the loss of each server's disk that has read it, and, if it was confirmed, another server's disk from before that, or a damaged value there. A second reader, a model, rejected a first version that took any fault of a server for that.
- Each error but those of contention needs its cause: a fault of that node, a cut, a `gc` or a scoped end (`audit_errors.py`). Faults are frequent, so the rules for 1180 and for a missing photo remain weak.

Its first three runs broke no other check. They showed five documented refusals that the rules lacked: of `AS OF` before a first copy or a scoped download, of a scoped bundle that is ahead of its server, of a bundle for a
key that had been replaced, of a revert after a `gc` that raced with its commit, and of a request before the node had started.
