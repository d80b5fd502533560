# One read error discarded the only copy of a photo

**Found by** the values and durability testers, both models. After one `EIO`, the intact file was renamed to `.damaged`, nothing read it again, and `repair` reported it as lost.

**Cause.** Every error but a few temporary ones counted as a wrong hash.

**Fix.** Only a complete read with a wrong hash renames a file. After an I/O error the file stays, and the value counts as missing until a read succeeds, so that a peer's copy can replace a bad sector.
`verify`, `backup` and `repair` hash the `.damaged` files, and recover the intact ones. A value whose directory failed to sync no longer counts as durable.

**Tests.** `TestReadErrorKeepsTheFile`, `TestUnreadableValueIsReportedReplacedAndRecovered`, `TestValueIsNotHeldUntilItsNameIsDurable`.
