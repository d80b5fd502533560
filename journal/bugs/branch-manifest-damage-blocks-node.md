# A damaged branch manifest stopped every command

The operator tester, a model, emptied the manifest of a format 1 branch, which has no second copy. Every command failed, `repair` included,
because one unreadable manifest failed the loading of all. While fixing it, a related fault appeared: a format 1 manifest with a damaged ID made
the next start delete the branch's store as a leftover.

Such a branch is now listed as damaged, and no unnamed store is deleted meanwhile. `repair` finds the store by the branch's name in its epoch
records, and writes the manifest again. `TestManifestIsRecoveredFromTheStore` in `internal/history/branch` covers both kinds of damage.
The account that created the branch cannot be recovered, and the report says so.

**Cost.** Not measured.
