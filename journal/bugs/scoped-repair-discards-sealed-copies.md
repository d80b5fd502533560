# `repair` discards the sealed copies of a damaged laptop

**Found by** the developer of scoped sync, a model, who listed it as open. If a server is destroyed and then its laptop's store is damaged, the copies hold the server's only commits, and `repair` left them in `damaged/`.

**Cause.** A server asks for sealed copies only while it lacks a laptop's base, and the replacement store has no base.

**Fix.** Before its download, `repair` reads the copies from the damaged files, and sends them by the call `stage_copies` if the server lacks their commits. If that fails, it changes nothing without `--offline`.

**Cost.** The copies pass through memory, with one round trip for each 64 KiB. Commits that survive only in the row form still cannot be reverted: no node has their operations.

**Test.** `TestScopedRepairDeliversSealedCopiesOfDamagedStore`.
