# After `keep`, `restore` overwrote a NULL that a person had written

The references tester, a model, found it. `keep` wrote only the highest of two equal NULLs again, which was a deletion's `SET NULL`. Restoring that parent then replaced it, without a conflict.

**Fix.** Where a resolution or a group's write stands for several NULLs, it repeats one that is no detachment, if there is any. **Cost.** None.

**Test.** `testdata/cleared_references`.
