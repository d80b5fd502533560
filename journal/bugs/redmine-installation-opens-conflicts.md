# Redmine's installation opened conflicts on one node

A model that ran `experiments/applications` found this regression of format 5. One migration reads whole users and fills a new column `salt`. A later one inserts two groups, and another drops `mail`, which listed their `''`.

**Cause.** [A client's query of whole rows](drop-misses-indirect-copies.md) makes each older column a possible source of the column that it fills.

**Fix.** If nothing else says that the column was copied, an insert of its default is no missed write, as an inserted NULL is none.

**Rejected.** Letting a later `INSERT ... SELECT` of the column replace the client's copy: a backup would hide a missed edit. Excusing all later writes of the filling connection: a pool also gives it to users.

**Cost.** A converted copy by an ORM does not list a row that was inserted meanwhile with the old column's default.

**Test.** `TestBackfillFromWholeRowsListsNoInsertOfAnotherColumnsDefault`.
