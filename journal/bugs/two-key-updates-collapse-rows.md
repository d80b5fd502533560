# Two rows that got one key became one silently

The core tester, a model, found it on running nodes. Two nodes moved different rows with equal values to one key. One row remained, with no conflict.

**Cause.** The new key looked like two equal inserts, which agree.

**Fix.** The presence under the new key has marks with hashes of the previous keys and of the values. Equal values from different keys are a `delete`
conflict; different values are an `update` conflict. Marking the values as computed was rejected, because the same update on two nodes would conflict.
A branch merge writes no presence on a shown row, so it still opens no such conflict, and reverting `keep` does not reopen it.

**Test.** `internal/testing/sim/testdata/arrivals`.

**Cost.** It is part of semantics version 3. A key update stores about 18 more bytes, and more for each of up to 3 earlier keys. Speed was not
measured.

**Open.** `test/knownbugs/testdata/branch_merge_collapses_equal_rows.py` shows what remains, and is expected to fail.

**State under format 5.** A model ran the removed script `branch_merge_collapses_equal_rows.py` again, and the fault no longer shows.
