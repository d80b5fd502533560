# A missing-parent card named another, existing row

**Found by** the console tester, a model.

**Symptom.** For a reference to `mrn` 2, the card offered to restore patient #2, and restored #1.

**Cause.** The referencing values were printed as the parent's key.

**Fix.** A reference to UNIQUE columns is described by its columns and values, and the preview names the row. A composite reference is put
in the key's order.

**Test.** `TestConsoleNamesAMissingParentByItsUniqueValue`.

**Cost.** None.
