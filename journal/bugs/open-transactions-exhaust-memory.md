# Open transactions had no common memory limit

The stress tester, a model, found it. A hundred connections with 24 MB of uncommitted rows each took 3 GB.

**Cause.** Each write set moved to its temporary file only above its own 32 MiB.

**Fix.** Once the write sets of a store hold 256 MiB together, each moves to its file at 512 KiB, or at 1/64 of what it has moved already. 200 such connections now peak at 673 MB.

**Test.** `TestSpillingMapsOfADatabaseShareALimit` in internal/storage/kv.

**Cost.** Such transactions read their own writes from a file. The time was not measured.
