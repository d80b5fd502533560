# `repair` of a scoped node fails after a retype

**Found by** a fleet run with the fault `damage`, once in about 40 runs.

**Cause.** A rewritten commit held an `INT` value of a column that a server had meanwhile made `DECIMAL`. `repair` then first commits `KindAllowOtherTypes`, and a scoped
node refused every schema change. Nothing was lost, but the laptop could not be repaired.

**Fix.** A scoped node may commit that one change. It alters no definition, so no row outside the scope has to satisfy it. `TestRepairRewritesScopedValuesOfAnotherType`
also covers a retype that the servers have lost.
