# Status ignored unmerged branch work

The fleet tester, a model, found it. `meshdb status`, the documented check before retiring a machine, said that every commit was saved elsewhere while a branch had unmerged ones.

The command now lists the branches and adds their commits to `Only here`, or says that it could not count them. The console already did. `TestBranchCommands` shows it. The command opens each branch; `GET /status`, which is polled, does not.

**Cost.** Not measured.
