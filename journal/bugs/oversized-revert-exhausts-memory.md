# A revert was built in full before its limit was checked

The stress tester, a model, found it. Reverting the deletion of 2 GB of documents passed 4 GB, even as a dry run.

**Cause.** The plan encoded every operation, in growing buffers whose earlier copies stayed referenced, and copied them twice more before the check.

**Fix.** The plan of a revert or branch merge counts each operation as it is encoded, fails at 512 MiB, and allocates exact sizes. The case is refused at 757 MB.

**Test.** `TestRequestsBeyondTheirMemoryAreRefused` in internal/history/conflict.

**Cost.** None. A revert within the limit still holds its operations up to three times.
