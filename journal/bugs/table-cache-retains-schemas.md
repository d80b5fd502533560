# The cache of SQL tables retained every earlier schema

The replication tester, a model, found that each queried and deleted branch of 80 related tables kept 1 to 2 MB, and that creating 800 related tables took 840 MB.

**Cause.** The cache never evicted. An entry holds its definition, and through the foreign keys the whole schema of its time.

**Fix.** There is one cache for each catalog, under a weak pointer, and a cleanup removes it with its catalog. The 800 tables now take 180 MB, and 250 branches add 67 MB.

**Cost.** After a schema change, each table is built again at its first use.

**Tests.** The scripts `related_tables_retain_old_schemas.py` and `deleted_branches_retain_their_schemas.py`.
