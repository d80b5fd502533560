# ALTER CHECK did nothing

The review tester, a model, found it. A check stayed unenforced after `ALTER CHECK name ENFORCED`.

vitess leaves the clause out of the tree. Its grammar was searched for every such production; `dropped_clauses.go` refuses those that would change a result.

`TestUnimplementedSyntaxIsRefusedBeforeAnyChange` shows it. No cost was measured.
