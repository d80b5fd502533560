# Whose row a deleted row is

A deletion supersedes the owner key. So a hidden row went whole to each of its authors, with what another clinic wrote after a transfer: 14 of the 16
cases of `TestAuthorGetsNothingThatWasWrittenAfterTransfer` leaked. A server's marker and a server's orphan belonged to no scope.

| Option | Drawback |
|---|---|
| An author gets only its own versions | Alone, it withholds a server's edit within one clinic, and gives markers no scope |
| Read the owner from the tombstone | Collection would change membership |
| The deletion records the parent | No index leads from a parent to its markers |
| It records the root value | An orphan that was written after a transfer goes to the old clinic |
| **It records both, and the first rule covers the rest** | Larger deletions in clusters with scopes, and a scan for a new index. Neither is measured. |

Only the last was built. The first fingerprint added the owners' lengths, so a record in which two deletions exchanged their withheld owners
kept it (seed 333 of 400).

Open: a dropped table has no owner key, so its conflicting rows show only the scope's own values. A marker does not record pins: a laptop cannot know
another scope's. So only the root's marker follows a pin, which leads to it without an index.
