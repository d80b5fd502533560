# Two scopes' resolutions delete both duplicates

**Found by** the scopes tester, a model. Each laptop resolved its half of one `unique` conflict with `delete`, and no conflict remained.

**Cause.** A resolution affirms the other duplicates, but a laptop lacks those of other scopes.

**Fix.** It refuses a `unique` conflict that it knows only from a verdict.

**Cost.** Such a conflict needs a server, or an edit of the value.

**Test.** `TestUniqueConflictWithOutsideRowNeedsFullNode`.
