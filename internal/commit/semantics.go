package commit

import "fmt"

// SemanticsVersion identifies the function from a commit set to tables and conflicts: the merge rules, and the
// evaluation of checks and generated columns. The store, bundles and the handshake carry it. A change to that
// function increments it, and a store of an older version then rebuilds its derived data when it opens.
const SemanticsVersion = 2

// SemanticsError reports a node or a bundle whose semantics version differs from SemanticsVersion.
type SemanticsError struct {
	LocalName, RemoteName string
	RemoteVersion         uint64
}

func (e *SemanticsError) Error() string {
	olderName := e.RemoteName
	if e.RemoteVersion > SemanticsVersion {
		olderName = e.LocalName
	}
	return fmt.Sprintf("%s has semantics version %d, and %s has version %d; upgrade meshdb on %s",
		e.RemoteName, e.RemoteVersion, e.LocalName, SemanticsVersion, olderName)
}
