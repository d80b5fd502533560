# UPDATE and DELETE read rows without SELECT

Found by the access tester, a model. A joined `UPDATE` copied a diagnosis from a table on which the account had only `UPDATE`. A table that
was only joined needed `UPDATE`.

**Cause.** go-mysql-server checks the verb's privilege for every table of the statement.

**Fix.** Package `sqlengine/access` now checks every table of a statement before it is bound: the verb for each target, and `SELECT` for
each other table and for a target whose column is read.

**Test.** `TestStatementsNeedExactlyTheirPrivileges`.

**Cost.** One more walk of the syntax tree for each statement of an account without all privileges, and one more parse of each view that it
reads; not measured.
