# Who may use a branch, and what SQL on it may change

## Problem

Two faults, both found by using the console as staff would. Under "SQL on branch", `UPDATE main.patients` and `USE main`
wrote to main without a question. And an analyst with `EXECUTE` on `mesh_branch` created a branch and was then denied
it, because `main@NAME` is a database with grants of its own.

## Confining a session

| Option | Why not, or why |
|---|---|
| Look for `main.` and `USE` in the text | Misses a stored procedure, a trigger, `PREPARE`, `CREATE DATABASE`, `GRANT` and `mesh_merge`. Not built. |
| Run a dry run, and ask if it touched main | DDL and account statements commit at once, so a script has no dry run. Not built. |
| Refuse where a store is opened for writing | Chosen. One check covers rows and DDL. Account statements and built-in procedures bypass the transaction, and call the same check. |

It is an option of `POST /query` and not the rule for every session on a branch, because scripts that work on a branch
and then call `mesh_merge` are documented.

## The creator's privileges

| Option | Why not, or why |
|---|---|
| Privileges on `main` cover every branch | Every reader would see every other account's unmerged work, and every writer could add to somebody's merge. Not built. |
| `GRANT` at creation | Grants replicate and branches do not, so it would open the branches of that name on 639 other nodes. It would also outlast a `REVOKE` on `main`, and make a commit. Not built. |
| Everything, to the creator | An account with one table could read all of them by making a branch. Not built. |
| The creator's own privileges, derived when they are read | Chosen. The manifest records the creator. |

go-mysql-server checks privileges in the binder, the database provider and `information_schema`. Its `AliasedDatabase`
reaches only the provider. All of them read one set that the session caches, so the session extends that set as it is
stored, and drops it when a branch is created or deleted. A test re-creates a branch as another account while the first
creator's session is open.
