package peer

import (
	"meshdb/internal/storage/retentionclock"
	"meshdb/internal/sync/membership"
)

// greeting is the first frame in each direction.
type greeting struct {
	Admission  *membership.Admission        `json:"admission,omitempty"`
	UnixMillis int64                        `json:"time,omitempty"`
	IsOneShot  bool                         `json:"one_shot,omitempty"`
	Uptime     retentionclock.UptimeReading `json:"uptime,omitzero"`
	Version    string                       `json:"version,omitempty"`
	Site       siteMember                   `json:"site,omitzero"`
	// WaitsForHistory means that the dialler gains nothing from rows that precede their history.
	WaitsForHistory bool `json:"waits_for_history,omitempty"`
	// HasLostCommits is set while the sender waits for commits that it once had.
	HasLostCommits bool `json:"lost_commits,omitempty"`
	// ValueGeneration is valuesync.Exchange.GetGeneration.
	ValueGeneration uint64 `json:"value_generation,omitempty"`
	// IsTemporary is that of Options.
	IsTemporary bool `json:"temporary,omitempty"`
	// IsRestoring is set by a served backup until it has recovered without meeting its original.
	IsRestoring bool `json:"restoring,omitempty"`
	// ConnectedProcesses has each process with the receiver's key to which the sender has another working link.
	ConnectedProcesses []process `json:"connected_processes,omitempty"`
	// RelayFault is the Fault of the link's first replication.RelayStatus, so that the dialler keeps its substitute.
	RelayFault string `json:"relay_fault,omitempty"`
}
