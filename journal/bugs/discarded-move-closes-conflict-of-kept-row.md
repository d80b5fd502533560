# Discarding a moved row closed the conflict of another row

The wide intent oracle found it, in seed 46683. A resolution had kept a row, which another node deleted and whose key it gave to a moved row. Discarding the moved row at its old key
also discarded the kept row's affirmation and edits, which that conflict does not list.

**Cause.** The resolution superseded every version under the new key.

**Fix.** It deletes the moved row as SQL would if the key has the affirmation of an earlier row. That conflict stays open.

**Test.** The scenario `resolutions_of_shifted_rows`, and the seed in `TestWideIntentRegressions`.

**Cost.** None known.
