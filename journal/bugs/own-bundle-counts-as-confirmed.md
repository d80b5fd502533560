# Commits from a node's own bundle counted as confirmed

The operator tester, a model, found it. A laptop restored a backup and applied the bundle of its trip. Any commit that arrived from outside counted as durable there, so `status` called them saved elsewhere and `gc` pruned them.

After its own bundle, a node now [compares its commits with its contacts](status-ignores-peer-that-lost-commits.md), and marks the rest as unconfirmed. `TestCopyOfANodeConfirmsNothing` shows it.

**Cost.** Not measured.
