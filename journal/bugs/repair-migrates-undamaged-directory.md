# `repair` migrated an undamaged directory without saying so

The operator tester, a model, noted it as a lead, and it repeated on running nodes.
It printed only "Found no damage", and the older release then refused the directory.

**Cause.** Every command migrates the directory that it opens, and logs that. `repair` discards the log.

**Fix.** The report names the earlier format of the node, and of each replaced branch. The migration itself stays, as the manual describes it:
the check of the branches and `--peer` need the open node.

`TestRepairReportsItsMigration` shows it.

**Cost.** One optional field in the report.
