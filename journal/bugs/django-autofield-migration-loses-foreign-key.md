# A Django migration of a reference to an `AutoField` failed

The tester who worked as an application developer, a model, found it. `AlterField` dropped the foreign key, and its `MODIFY patient_id integer` then
failed with 1265 at every attempt. `AddField` with a generated key as its default failed with 1264.

**Cause.** A reference was kept `BIGINT` only in `CREATE TABLE`, or while its foreign key existed.

**Fix.** `MODIFY` also keeps it `BIGINT` if it has had such a foreign key. `ADD COLUMN` and `MODIFY` apply the rule for `*_id` columns that `CREATE
TABLE` has.

**Test.** `internal/testing/sim/testdata/retypes`.

**Cost.** Such a column cannot be narrowed to `INT`.
