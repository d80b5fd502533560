# A separation's reserve copy reaches another scope

**Found by** a survey of `TestPromisesHoldUnderFaults`, seed 5492. A laptop's store held a value of another clinic's patient. No query showed it.

**Cause.** `separate` writes a reserve copy of each remaining value. Beside a concurrent deletion, that copy was a stray, and a row's versions omit such strays. The selector withholds from a row's versions, so it never saw the copy, and sent it with the deletion marker.

**Fix.** Unless a scope may read all of a row, it gets none of the record's values that the row omits.

**Test.** That seed.
