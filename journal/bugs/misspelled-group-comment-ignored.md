# Misspelled `mesh:group` comments were ignored

The merge tester, a model, found it on running nodes. `mesh:group = drug` and three other spellings were accepted, and drug and dose then merged
separately.

**Cause.** Only text of the exact form `mesh:NAME=` was checked.

**Fix.** The check also finds other case, spaces and separators. It applies only to a new or changed comment, so an existing column can still be
renamed.

**Test.** `internal/testing/sim/testdata/retypes`.

**Cost.** A dump that has such a comment loads only after the comment is corrected.
