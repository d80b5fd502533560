# A dump gave every view the privileges of root

Found by the access tester, a model. After root loaded a dump, an account read a denied table through a view that had been `SQL SECURITY INVOKER`.

**Cause.** `SHOW CREATE VIEW` omitted the security and the definer, and `SHOW CREATE TRIGGER` showed only a clause that had been written.

**Fix.** Both, and `information_schema`, take them from the stored definer. `root` is left out, since MariaDB has no `root@%` and the view would not work there.
A trigger of format 1 or 2 has no definer, which SQL cannot express, so it gets the account that loads it.

**Test.** `TestShownDefinitionKeepsItsDefiner`. A dump with each kind was also loaded into meshdb and MariaDB.

**Cost.** A view of another definer works in the target only once that account exists.
