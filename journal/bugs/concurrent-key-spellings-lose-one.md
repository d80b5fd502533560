# Concurrent spellings of a collated key lost one

The merge tester, a model, found it on running nodes. Two nodes set a key to 'San José' and 'SAN JOSE'. One was shown, with no conflict.

**Cause.** The spelling is in the presence register, whose live versions never competed.

**Fix.** Different spellings are an `update` conflict of the key column, with `keep` and `choose`. The shown one still depends on the commit ID,
because a presence version loses its clock to collection. Deleting the row discards both.

**Test.** `internal/testing/sim/testdata/implied_versions`, and the reference in the random histories.

**Cost.** It is part of semantics version 3. Speed was not measured.
