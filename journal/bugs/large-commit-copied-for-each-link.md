# Each link held its own copies of a large commit

The stress tester, a model, found it. An import of 200 MB took a server with 15 slow laptops past 7 GB.

**Cause.** A response read each segment whole, copied it to encode it, and kept it until the link had sent it.

**Fix.** A segment that the log stores in several parts, of at most 4 MiB each, is now read and sent one part at a time. A first pass computes the digest that each message carries. Sharing one copy among links would not have bounded laptops that are at different commits, and a common budget would have let a slow laptop hold back the others. The server now peaks at 350 MB.

**Test.** `TestLargeCommitIsSentInPartsAndResumed` in internal/sync/replication.

**Cost.** Each link reads such a segment twice, and does not abbreviate it. The protocol is unchanged. The time was not measured.
