# A schema change exhausted the memory of every node that merged it

The stress tester, a model, found it. After `CREATE INDEX` on 3,000,000 rows, a laptop needed 3.1 GB, so one with 2 GB died at every sync. `DROP COLUMN` and `verify` needed as much.

**Cause.** A schema change derived the entries of all indexes of the table in memory, new or not. `verify`, an upgrade and the rebuild after damage shared that code.

**Fix.** These scans now run as a fold in steps, whose tasks are bounded by bytes. Entries beyond its memory go to sorted files, which the rest of the merge job reads, extends and ingests. Existing indexes without a constraint are discarded at once. `verify` needs no files: it checks constraints for a few tasks at a time, and compares the count and the hash sum of each index's keys. The external sort now keeps one file open for each sorted run, instead of each table.

**Test.** `TestLargeIndexIsBuiltInFiles` in internal/storage/store covers commits, a state sync, a local change and concurrent writers.

**Cost.** A large index is written twice, and a third time if the same merge changes its rows, so it needs temporary disk space of twice its size. The time was not measured. The conflicts that a change opens still stay in memory.
