# A repeated retype conflicts with later edits (open)

The history tester, a model, found it on running nodes, in [an unreleased fix](second-retype-shows-original-value.md). Two nodes run the same two retypes. Each converted cell that one of them then
edits or deletes is in a conflict, although the other edited nothing. The tables are correct.

**Cause.** Each node's second retype writes its own conversion, and an edit supersedes only the one that it saw.

**Attempt.** With conversions left out of `update` and `delete` conflicts, the script passed. But an edit that the stale node made before its retypes then vanished with no conflict, since its
conversion had superseded it. That was not kept.

**Worked through, not built.** Each retype could record the writes that it had seen, so that a conversion is void if an equal retype had seen its origin and has no conversion left in the cell. But a retype does not convert a
value that is losing in a conflict on its node. The other node's conversion of that value would then be void, and the conflict would end silently.

**Next.** An edit or deletion would have to record the origin of the conversion that it replaces, and pass that on. Collection would have to remove an equal conversion from a deleted row.

**Test.** `repeated_retype_conflicts_with_later_edits.py`, expected to fail.
