# The drop of another routine voided a grant

The grants tester, a model, found it. A routine lost its grants after the revert of a `DROP` and `CREATE`, after the revert of a `CREATE OR REPLACE` of format 4, and when another node had created and dropped a different one of its name.

**Cause.** A grant recorded only the drops that it had seen, so any other drop of that name voided it. Replacements of formats 1 to 4 had unrelated `Origin`s.

**Fix.** A grant also records the `Origin` of its routine, and holds while the present routine has that. A repeated `GRANT` keeps the earlier ones. All routines and grants of formats 1 to 4 share one `Origin`.

**Cost.** A grant's setting grows by 8 bytes, and by 8 for each routine for which it was given.

**Tests.** `TestRevertOfRedeploymentRestoresGrants`, `TestRevertOfLegacyReplacementKeepsGrants`, `TestDropOfUnrelatedRoutineKeepsGrants`.
