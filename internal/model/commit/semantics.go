package commit

// SemanticsVersion identifies the function from a commit set to tables and conflicts: the merge rules, and the
// evaluation of checks and generated columns. A store of an older version rebuilds its derived data when it opens.
// Adjacent releases sync, so that function no longer changes for existing encodings; see LatestClusterVersion.
const SemanticsVersion = 5
