# A copy took the child of a colliding insert

The author of [the identities of copies](moved-foreign-key-gives-child-another-parent.md), a model, found it. A server and a laptop each inserted patient 3, and the server copied its patients to a new table before
they synced. The laptop's prescription joined the server's patient. Only the dropped table had a conflict.

**Cause.** Concurrent inserts of one key share an identity, and only their tags tell them apart. A copy had none of its original's.

**Fix.** A copy lists the tags of its original. A child that was written for an earlier table is a `foreign_key` conflict if its author saw none of them, or if the copy is itself a collision. `ADD FOREIGN KEY` keeps a child
that was already uncertain in a conflict. A reference to an insert of its own epoch stored no tag, so it now has a mark that says so.

**Rejected.**

| Rule | Counterexample |
|---|---|
| Read the original in the dropped table. | `mesh_erase_dropped`, `gc` and scopes remove it, and nodes would list different conflicts. |
| Take a reference without tags for one to its own epoch, unless the `ADD` has seen it. | The inserts of a node that knows no other have no tag, nor have their children. The script that showed the bug still failed. |
| Store the epoch's tag itself. | The first commit of a process, and a large one, do not know their epoch. |

**Cost.** 8 bytes for each copied parent, and for each reference to a row with an explicit key from the same process. A child of a moved foreign key that has not been written since is checked with two more reads. A late child of an
*equal* insert is a conflict too. Children that format 4 wrote lack the mark. No scope gets such a child through the copy.

**Tests.** `TestCopyIsNoParentForTheChildOfACollidingInsert`, `TestChildOfACollidingInsertDoesNotFollowTheCopyOfAnother`; `TestRandomMigrations` now inserts one key on several nodes.
