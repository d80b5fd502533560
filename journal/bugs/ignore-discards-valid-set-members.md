# `IGNORE` discarded the valid members of a `SET`

Found by the clients tester, a model. `UPDATE IGNORE t SET s = 'a,z'` stored the empty set, and a `TIME` out of range became zero.

**Cause.** go-mysql-server stores the type's zero for a value that does not convert.

**Fix.** `nearestValue` keeps the known members, and the limit of a `TIME`.

**Test.** `TestIgnoreStoresNearestValue` in `internal/sql/engine`.

**Cost.** None.
