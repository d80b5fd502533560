# The text of a `FLOAT(M,D)` omits its scale (open)

A model that corrected SQL types noticed it, and it repeats on running nodes. `CONCAT` returns `1.5` for `1.50`.

**Cause.** Only result columns are padded to the scale.

**Fix.** None yet. None was attempted.

**Test.** `test/knownbugs/testdata/float_text_omits_scale.py`, expected to fail.
