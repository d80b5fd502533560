# A scoped node misjudges a reference to an outside row

**Found by** the workflows and operations testers, both models. `INSERT IGNORE`, `UPDATE IGNORE` and `LOAD DATA` returned OK and stored nothing, and `import` accepted any absent parent.

**Cause.** The refusal was the library's error 1452, which `IGNORE` suppresses. An import left its references to the commit, where an absent parent counts as outside.

**Fix.** If the parent's table is partial, the error cannot be ignored, and is 1290 under `IGNORE` or a handler. An import looks up each such parent.

**Test.** `TestIgnoreDoesNotDiscardReferenceToOutsideRow`, `TestImportOnScopedNodeRefusesAbsentParent`.
