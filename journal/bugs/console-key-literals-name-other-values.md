# The console wrote some keys as other values

**Found by** a developer of the console, a model, while testing the fix of paging.

**Symptom.** After a page that ended at the `YEAR` 0 or at an empty binary value, Next skipped rows. For a row with such a key, or a `FLOAT` key
such as 0.1, "Correct" always answered that nothing was saved.

**Cause.** The console quoted them as text. SQL reads `'0'` as the year 2000, `'0x'` as two characters, and `'0.1'` in double precision.

**Fix.** A year is written as a number, an empty binary value as `X''`, and a stored `FLOAT` with a cast.

**Tests.** `TestConsolePagesEachKeyTypeWithoutSkippingRows` and `TestConsoleCorrectsARowOfEachKeyType`.

**Cost.** None is expected; not measured.
