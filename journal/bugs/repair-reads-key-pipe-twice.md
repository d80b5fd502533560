# `repair --peer` read a passphrase twice from a pipe

**Found by** the operations tester, a model. The command replaced the store, failed on the empty pipe, and did not send the salvaged edits.

**Cause.** The repair and the final sync each made their own `Credentials`. **Fix.** They share one. No other command makes two.

**Test.** `TestRepairReadsAPassphraseFromAPipeOnce`.
