# "Correct" changed children without saying so

**Found by** the console tester, a model.

**Symptom.** Under `ON UPDATE SET NULL`, a lab result lost its patient.

**Cause.** The dialog did not look at foreign keys.

**Fix.** It names each table that refers to an edited column, and what happens to its rows.

**Test.** `TestConsoleCorrectionStoresWhatWasTypedAndNamesChildren`.

**Cost.** One query when the dialog opens.
