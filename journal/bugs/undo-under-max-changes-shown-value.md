# The revert of a revert changed what a `max` cell showed

The intent oracle found it (`-survey policies`). A revert that puts back a greater value beside a later write decides whether the two compete by value, or the value yields.

| Seed | Failure | Cause |
|---|---|---|
| 31102116 | The value hid the later write, without a conflict. | It had yielded to that write before the reverted commit. But the write did not descend from it, because its author had left it in a conflict. |
| 31200827 | The value yielded, in a needless conflict. | `gc` had removed the record which showed that the write had not replaced it. |
| 42024123 | The value yielded, in a needless conflict. | The marks were computed for the first of several agreeing values, but only the greatest is written. |
| 42032314 | A conflict closed, and the cell showed an undone value. | A resolution had written that value again, and its copy still counted as undone. |

**Fix.** The value is put back as it stood. It goes on yielding to each write to which it had, and competes with each other write that the reverted commit had seen.

**Cost.** Such a revert looks up the ancestry of those writes.

**Test.** All four seeds, in `TestPolicyIntentHistories`.
