# A listing without a limit had no memory limit

The stress tester, a model, found it. `conflicts --limit 0` took 3.4 GB for 1,000,000 conflicts, and `log --limit 0` 1.4 GB for 2,000,000 commits.

**Cause.** A page is collected, and then encoded as a whole.

**Fix.** Each entry of a page is charged with its JSON, and the request is refused beyond 1,152 MiB. Streaming would have had to change how a listing is recorded as seen, and how errors reach a client. The case now ends at 726 MB.

**Test.** `TestRequestsBeyondTheirMemoryAreRefused` in internal/history/conflict.

**Cost.** A longer list must be paged. The limit is for each request, not for their sum.
