# A pooled connection kept its listings across a reset

Found by the clients tester, a model. Another application user's commit counted as the lister's own, and its value was discarded unseen.

**Cause.** `COM_RESET_CONNECTION` kept the connection's listings, commits and preview token.

**Fix.** It clears them.

**Test.** `TestResetForgetsTheListingsAndCommitsOfTheConnection`.
