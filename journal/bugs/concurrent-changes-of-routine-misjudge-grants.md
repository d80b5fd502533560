# Concurrent changes of a routine removed or kept the wrong grants

The clients tester, a model, found three cases. The first two were regressions of the rule that a drop removes a routine's grants.

| Symptom | Cause | Fix |
|---|---|---|
| A `GRANT` by an administrator that had not synced removed another's grant on the redeployed routine | The seen drops were in one value, whose last write wins | Each node also writes the value under a key of its own, and one valid value is enough |
| `CREATE OR REPLACE FUNCTION` removed a grant if another node had created the equal function first | Replay keeps the first `Origin`, so the replacement looked like a drop | A drop whose commit continues the routine revokes nothing if that leads to the present one |
| A concurrent `CREATE OR REPLACE` kept the grants of a dropped function | The replacement keeps the `Origin`, which excused every drop | A routine with both kinds of drop voids the grants that had seen neither |

In the third case the replacement still stands without a conflict, as it would after the drop on one node. That is open (`open/schema_identity`). A conflict needs a new rule of schema replay, for which there was no time.

**Cost.** One more replicated setting for each routine grant and granting node. It stays after a `REVOKE`, without effect, until the account is dropped.

**Tests.** `TestGrantOfFunctionAfterConcurrentChanges`, and in `fixed`: `stale_grant_voids_grant_on_new_procedure.py`, `equal_replacement_of_function_voids_grant.py`, `replacement_of_function_undoes_concurrent_drop.py`.

**Regression.** The statements tester, a model, found that the third rule also counted a drop that had been reverted, so the returned grant ended when the replacement arrived. `Catalog.isRestored` now follows the reverts.
`TestRevertedDropOfFunctionKeepsGrantBesideConcurrentReplacement` and `fixed/reverted_drop_loses_grant_at_concurrent_replacement.py` show it.
