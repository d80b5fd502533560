# The conversion of a collation disables a concurrent foreign key

**Found by** the migrations tester, a model. One migration widened a referenced column and created a child table, under format 3 on a laptop and after the upgrade on the server.
The foreign key was then inactive, in a `schema` conflict, and a parent could be deleted.

**Cause.** The server's `MODIFY` converted the parent's column to version 2 of its collation. The child's first creation had version 1, and a foreign key needs equal keys.

**Fix.** Replay converts a child's column once each of its foreign keys refers to a column with version 2. It converts only in that direction: letting a column follow
its parent both ways need not end, since two parents can differ. A store of format 4 with such a conflict gets its foreign key at the upgrade.

**Limit.** A column in the child's primary key names its rows and cannot be converted, and a referenced one would disable its own children's keys. The conflict remains for those.

**Tests.** `TestChildOfConcurrentlyConvertedParentKeepsItsForeignKey`; the script `upgrade_between_equal_migrations_disables_foreign_key`.
