# One owner for readiness, and repair in three stages

**Problem.** Whether a node may answer SQL was held in five fields of `peer.Network` and three checks of `node`, and could be tested only with sockets. One type with 83 methods read a damaged store,
decided what to salvage and wrote the replacement, so any method could change any fact.

**Readiness.** The first idea was an enumeration: unreadable, joining, restored, missing commits, ready. But these overlap. A restored backup can also learn of named lost commits, and an empty store is
both joining and a loss. So the state is an immutable record with six events, and `Check` orders the reasons. It is in the layer `sync`, because `peer` supplies the events. Damage stays a query of the store:
it changes without an event, when a sync returns a commit.

**Repair.** One scan, then one plan, does not work: which commits need salvage depends on what the peer returned, and keeping every commit's operations would hold the store in memory. So `evidence` is told what
the replacement holds. Applying the readable commits under their own IDs needs no decision and precedes the plan. `makePlan` is pure, and decides the rest: what is rewritten, lost or held elsewhere, and whether a peer is needed.
The existing tests passed unchanged, but for two that built the old structures.

**Open.** `node` still calls `os` directly for its lock and backup mark, so power-loss tests do not reach those.
