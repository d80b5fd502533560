package api

// Status is the response of GET /api/v1/status.
type Status struct {
	Node                     string `json:"node"`
	CommitCount              uint64 `json:"commit_count"`
	CommitSet                string `json:"commit_set"`
	OpenConflicts            int64  `json:"open_conflicts"`
	Tombstones               int64  `json:"tombstones"`
	BytesSent                int64  `json:"bytes_sent"`
	BytesReceived            int64  `json:"bytes_received"`
	CommitsReceived          int64  `json:"commits_received"`
	DuplicateCommitsReceived int64  `json:"duplicate_commits_received"`
}

// Digest is the response of GET /api/v1/digest.
type Digest struct {
	CommitSet string `json:"commit_set"`
	Tables    string `json:"tables"`
	Conflicts string `json:"conflicts"`
}

// SyncRequest is the body of POST /api/v1/sync.
type SyncRequest struct {
	Peer string `json:"peer"`
}

// SyncResult is the response of POST /api/v1/sync.
type SyncResult struct {
	CommitsSent     int64 `json:"commits_sent"`
	CommitsReceived int64 `json:"commits_received"`
	BytesSent       int64 `json:"bytes_sent"`
	BytesReceived   int64 `json:"bytes_received"`
}
