# A read-only account was offered "Correct"

**Found by** the console tester, a model.

**Symptom.** The button opened a dialog whose statement was always refused.

**Cause.** The console did not know an account's privileges on a table.

**Fix.** `GET /tables` reports `can_update`, which the button needs.

**Test.** `TestConsoleOffersCorrectionOnlyWithUpdatePrivilege`.

**Cost.** One more field in the API.
