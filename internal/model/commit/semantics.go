package commit

// SemanticsVersion identifies the function from a commit set to tables and conflicts: the merge rules, and the
// evaluation of checks and generated columns. The store, bundles and the handshake carry it. A change to that
// function increments it, and a store of an older version then rebuilds its derived data when it opens.
const SemanticsVersion = 5
