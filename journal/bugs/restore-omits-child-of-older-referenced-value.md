# `restore` omitted a child that was deleted under an older referenced value

A fixer, a model, found it in the simulator, and repeated it on running nodes. One node changes a referenced `UNIQUE` value and deletes the row. Another adds a child under the
older value, and deletes the row too. `restore` returns the row without that child, and with no conflict.

**Cause,** from reading the code. A tombstone has one last value for each column, and children are searched only under that and under a surviving edit, not under the
value that each deletion removed.

**Fix.** Children are also searched under the value that each deletion removed, among the rows that this deletion changed. They get the restored row's value.

**Failed attempt.** The first rule skipped a child that both deletions had detached. The operator tester, a model, found that.

**Test.** The scenario `restores_under_older_references`. The script passed on running nodes.

**Cost.** One more read of the history of a restored row that has several deletions and a referenced `UNIQUE` value; not measured.
