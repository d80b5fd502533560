# The shell dropped tabs, and the end of a long line

**Found by** the second clients tester, a model.

**Symptom.** A pasted `DELETE ... NOT IN` with 700 keys on one line deleted 114 listed patients, and `2<TAB>50 mg` was stored as `250 mg`.

**Cause.** The line editor ignores unprintable keys, and every key after 4,096 characters. Between two lines the terminal was in line mode,
where the kernel cuts a line too.

**Fix.** A callback inserts a tab, and moves the start of a full line out of the editor. On Linux the terminal stays out of line mode while
the shell runs.

**Failed attempts.** Refusing the line would leave the rest of the paste to run as another statement.

**Test.** `TestShellKeepsTabsAndLongLines`.

**Cost.** The moved start of a line cannot be edited, and is not in the history.

**Check by a new tester, a model.** Ctrl-U erased only the visible end of a long line, and its start then ran. A marker character now stands
for the moved start, so erasing it erases that too.
