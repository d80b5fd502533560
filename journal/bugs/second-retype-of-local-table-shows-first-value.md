# A second retype of a node-local table showed the value as first written

The migrations tester, a model, found it. `'007'` showed as 7 under `INT`, and as `'007'` again under a later `VARCHAR`.

**Cause.** [The retype's commit](second-retype-shows-original-value.md) converts only replicated rows.

**Fix.** Such a retype says that it converts local rows. A reader applies those that are later than the cell, and each write or restore of the row stores the result. The revert of a retype cancels its conversion.

**Rejected.** Marking each cell with the last retype that its writer had. A tester, a model, showed that a laptop's `'007'`, written after both retypes but before their arrival, then became `'7'`.

**Cost.** Two optional fields of format 5. A scan of such a column decodes the whole row; speed was not measured. A value that was written after both retypes, on a node that receives them one by one, shows as 7 and then as `'007'` again.
So it does after the revert of the second retype's revert.

**Test.** `TestSecondRetypeConvertsTheRowsOfALocalTable`.
