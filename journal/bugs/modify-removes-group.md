# `MODIFY` removed a column from its group

The identity and migrations testers, both models, found it. An ORM's widening has no comment, and a later merge gave one node's drug another's dose.

**Cause.** The group was only in the comment, which `MODIFY` replaces.

**Fix.** `InheritGroup` appends the option to the new comment, unless that has an option. The replay of stored changes stays as it is.

**Cost.** Leaving a group needs `COMMENT 'mesh:merge=conflict'`.

**Test.** `testdata/key_groups`.
