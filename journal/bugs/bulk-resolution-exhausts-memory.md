# A bulk resolution had no memory limit

The stress tester, a model, found it. `resolve --all keep` of 1,000,000 conflicts took 3 GB.

**Cause.** A resolution keeps a draft of every row that it reads until it commits, at about 3 kB each.

**Fix.** Each draft is charged before it is made, also those of cascades, and the request is refused beyond 1,152 MiB. The case now ends at 1,100 MB, and its control with 100,000 conflicts succeeds.

**Test.** `TestRequestsBeyondTheirMemoryAreRefused` in internal/history/conflict.

**Cost.** About 350,000 small conflicts fit one resolution, and fewer of wide rows.
