# An upgraded view with mixed collations blocked dumps

Found by the clients tester, a model. Reading or showing it failed with error 1267; format 2 accepted it.

**Cause.** The refusal of an illegal mix also ran for stored views.

**Fix.** It does not run in a statement that reads a view without a definer, as all of formats 1 and 2 are, shows a definition, or loads a dump.

**Test.** `TestViewWithoutDefinerKeepsAnIllegalCollationMix`.

**Cost.** A statement that reads an invoker's view accepts such a mix too. A view that is loaded from a dump gets a definer, and then needs `COLLATE` to be read.
