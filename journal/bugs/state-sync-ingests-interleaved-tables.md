# A state sync with moved rows failed with overlapping tables

The intent oracle's survey found it (`-survey mixed`, seed 12053613): `local ingestion sstables have overlapping ranges`. No release has it; it came with the spilling of moved rows' claims.

**Cause.** A staged table can hold the rows of several SQL tables. A later table with forwardings can lie between two of those and overlap neither, so no merge divided the first.

**Fix.** A table whose ranges are not adjacent in key order is divided by space.

**Test.** That seed in `TestSurveyRegressions`.
