# `PREPARE` broke the connection of the `mariadb` client

The clients tester, a model, found it on running nodes. It reported a malformed packet, and PHP cut the summary of an `UPDATE`.

**Cause.** The protocol library writes 35 as the length of every summary.

**Fix.** `errorCorrector` replaces that OK too.

**Test.** `TestMariaDBClientReadsTheSummaryOfAnOK`.

**Cost.** One more write for each such statement in a request of several.
