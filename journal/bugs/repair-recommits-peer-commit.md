# `repair` committed another node's edit again as its own

The operator tester, a model, damaged the log record in which a laptop had stored a server's commit. `repair` without flags rebuilt that
commit from the rows as the laptop's own. The copy was newer than the server's correction, so every node showed the obsolete value.

An epoch whose record was unreadable counted as this node's. The refusal that covers such a doubt applied only to a store rebuilt from nothing.

`repair` now follows this node's path back from its last commit. A parent outside that path is another node's, so it is never rewritten,
even with `--offline`. Any other epoch of unknown origin needs `--peer` or `--offline`. `TestCommitOfAnotherNodeIsNeverRewritten` in
`internal/recovery/repair` shows it. The cost is that more repairs ask for a peer.
