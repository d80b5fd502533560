# The promise audit excused lost photos, and a damage test avoided the arrival log

**Found by** a review of loosened checks, by a model.

- The audit accepted an unreadable photo after any later disk fault of its writer. It now needs a replacement of that disk by one from before the write, or a `repair` that names the value.
  It also checks `AS OF` a time against the disk that the node had then, and updates a node-local row. One run of 150 s with all kinds of fault (seed 7701) had no violation.
  It still sends no bundles; `TestEachPhotoIsOnAServerUnlessItIsOnlyHere` does.
- A test's offset had been moved out of the arrival log, because the node did not start with that block unreadable. That is still so, and the manual now says it. No edit is lost:
  `TestDamageOfTheArrivalLogLosesNothing` requires the report, an exact or refused `AS OF`, and all rows after `repair`. Starting without the block was not attempted.
