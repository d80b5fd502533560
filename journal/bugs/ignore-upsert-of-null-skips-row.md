# An `IGNORE` upsert that assigns NULL to a `NOT NULL` column skips the row

Found from a lead of the clients tester, a model, by comparing `INSERT IGNORE INTO t VALUES (1, 1, 1) ON DUPLICATE KEY UPDATE a = NULL, b = 9` with MySQL.

**Cause.** The backend refuses the NULL, and go-mysql-server ignores that error for the whole row.

**Failed attempt.** Replacing the NULL in the callback for `BEFORE UPDATE` triggers stored the right values, but advanced `ON UPDATE CURRENT_TIMESTAMP`
in a row that stayed the same. That change was dropped.

**Fix.** The assignment stores the column's zero.

**Test.** `TestAssignmentReadsSameValuesAsMySQL`.
