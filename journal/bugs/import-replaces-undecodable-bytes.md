# An import stored U+FFFD for undecodable bytes

**Found by** the second clients tester, a model.

**Symptom.** A byte that the named encoding lacks, or broken UTF-16, was replaced silently.

**Cause.** The decoders replace instead of failing.

**Fix.** Their U+FFFD becomes invalid UTF-8, which the field refuses with its line and column.

**Test.** `TestRefusesWhatItWouldChangeOrSkip`.

**Cost.** A UTF-16 file that really holds U+FFFD is refused too.
