# A view from a MariaDB dump gave no access

Found by the access tester, a model. Its `DEFINER=root@localhost` named no account, and no warning said so. Without `SUPER`, any `DEFINER` was silently replaced.

**Cause.** meshdb's root is `root@%`, and a definer is matched exactly.

**Fix.** `root` at any host is the node's root, and an unknown definer gives warning 1449. Without `SUPER`, the creator replaces root or its own namesake
with a warning, so an ordinary account still loads such a dump. Any other definer fails with error 1227, as in MySQL.

**Test.** `TestDefinerClauseIsNeverIgnoredSilently`.

**Cost.** Loading a dump with other accounts' views needs `SUPER`.
