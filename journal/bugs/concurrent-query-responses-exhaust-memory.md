# The responses of `POST /query` had no common limit

The stress tester, a model, found it. Sixty requests for 60 MB each passed 3 GB.

**Cause.** Each kept up to 64 MiB of rows and their JSON, and any number ran at once.

**Fix.** A response above 1 MiB needs one of four slots until it is written. A request waits up to a minute for one, and then fails with status 503. The case now peaks at 1,041 MB.

**Test.** `TestOnlyLargeResultsWaitForASlot` in internal/app/api.

**Cost.** Four clients that read slowly delay other large results by up to a minute.
