# A second retype of a node-local table showed the value as first written

The migrations tester, a model, found it. `'007'` showed as 7 under `INT`, and as `'007'` again under a later `VARCHAR`.

**Cause.** [The retype's commit](second-retype-shows-original-value.md) converts only replicated rows.

**Fix.** Such a retype says that it converts local rows. Each local cell names the last one that its writer had, and a reader applies the later ones. The revert of a retype cancels its conversion.

**Rejected.** Comparing the clocks of the cell and the retype: an offline laptop writes after the retype's clock, and a repair writes old values under a new one.

**Cost.** Two optional fields of format 5. Each later write of such a column has a mark of 8 bytes, and a scan decodes the whole row; speed was not measured.

**Test.** `TestSecondRetypeConvertsTheRowsOfALocalTable`.
