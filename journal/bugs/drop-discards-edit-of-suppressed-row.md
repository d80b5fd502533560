# `DROP COLUMN` discarded the value of a hidden row

The merge tester, a model, found it on running nodes. A deletion hid a row that another node had given a new key and a new phone number. After
`DROP COLUMN`, no conflict held the number, and `mesh_erase_dropped` erased it.

**Cause.** A drop keeps the values of deleted rows in `schema` conflicts, and did not count a suppressed row as deleted.

**Fix.** It does, and erasure checks the stored row, which has that flag. A dropped table still ignores the flag, which is not maintained there.

**Test.** `internal/testing/sim/testdata/suppressed_restores`.

**Cost.** It is part of semantics version 3. Speed was not measured.
