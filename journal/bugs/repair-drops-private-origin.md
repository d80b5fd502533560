# `repair` could close a conflict between a branch's equal computed values

An audit of the code, by a model, found this by reading. A merge keeps two equal computed values apart by giving one the origin that it had on
the branch. When `repair` rewrote that merge, it erased every origin that the node did not hold, so two decrements could count once.

An origin only identifies a value, so one that has no replacement now stays as it is. `TestRewrittenCommitKeepsThePrivateOriginOfAValue` in
`internal/recovery/repair` shows that it does; the closed conflict itself was not reproduced on running nodes. The fix has no cost.
