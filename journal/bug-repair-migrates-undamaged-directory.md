# `repair` migrates an undamaged directory without saying so

Open. The operator tester, a model, noted it as a lead, and it repeated on running nodes.
It printed only "Found no damage", and the older release then refused the directory.

**Cause.** `repairBranches` opens the store in place, and the command discards the log.

**No fix was tried.** The report needs to name each migrated store.

[`repair_migrates_undamaged_directory.py`](../test/knownbugs/testdata/repair_migrates_undamaged_directory.py) shows it.
