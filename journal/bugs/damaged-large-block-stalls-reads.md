# A damaged large block stalled `verify` and every read of it

An operator tester, a model, noted that `verify` took 30 seconds for one damaged block. It repeated with a value of 2 MiB: 34 s for its block of the log, and 43 s for that of the row.

**Cause.** Before Pebble reports a wrong checksum, it tries 327,680 flipped bits for its error message, and computes the whole block's checksum for each. The time grows with the value.

**Fix.** The file system under Pebble verifies each read of 4 KiB or more from a table, which is always one block, and fails it first. Both cases now take 0.2 s.

**Test.** `TestLargeDamagedBlockFailsBeforePebbleSearchesIt`.

**Cost.** Such a block's checksum is computed twice; not measured.

The first version's error did not name `meshdb repair`. `TestQueryOfAnUnreadableBlockNamesTheRemedy` failed when its damage hit a large block, and `TestReadOfADamagedTableNamesTheRemedy` always shows it.
