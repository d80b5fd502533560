package repair

import (
	"cmp"
	"encoding/json"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store"
)

// historyKey is the local key of a Report with the Rewritten and Lost commits of all repairs of a node. Its branches
// can be based on them.
const historyKey = "repair/history"

// Report describes the repair of one store. It holds no row values.
type Report struct {
	// Problems is empty if the store needed no repair.
	Problems      []string `json:"problems"`
	KeptDirectory string   `json:"kept_directory"`
	// RestoredCommitCount counts the commits that were applied from the damaged files, with their IDs.
	RestoredCommitCount int               `json:"restored_commit_count"`
	Rewritten           []RewrittenCommit `json:"rewritten_commits"`
	// Lost lists this node's commits of which nothing is usable, and that no other node has confirmed.
	Lost []CommitRange `json:"lost_commits"`
	// MayOmitLostCommits means that Lost can be incomplete, because the records of what existed are lost too.
	MayOmitLostCommits bool `json:"may_omit_lost_commits"`
	// HeldElsewhere lists the missing commits that a sync with the right node brings back.
	HeldElsewhere []CommitRange `json:"commits_held_elsewhere"`
	// UnnamedReceivedCommitCount counts further such commits, whose IDs are unreadable.
	UnnamedReceivedCommitCount uint64 `json:"unnamed_received_commit_count"`
	// SalvagedLocalTables lists the node-local tables whose rows were copied from the damaged files. Each can lack changes.
	SalvagedLocalTables []string `json:"salvaged_local_tables,omitempty"`
	// LostLocalTables lists those whose readable rows were omitted, because their definition is missing.
	LostLocalTables []string `json:"lost_local_tables,omitempty"`
	// PartialResults describes each result that needed Options.AllowsPartialResults.
	PartialResults []string `json:"partial_results,omitempty"`
	// MigratedFromFormat is the store's format version before the repair, or zero if that was the current one or is unreadable.
	MigratedFromFormat uint64 `json:"migrated_from_format,omitempty"`
}

// RewrittenCommit is a commit of this node that has a new ID.
type RewrittenCommit struct {
	Original causal.Dot `json:"original"`
	Commit   causal.Dot `json:"commit"`
	RowCount int        `json:"row_count"`
	// IsComplete is false if the original may have changed more rows.
	IsComplete bool `json:"complete"`
}

// CommitRange is consecutive commits of one epoch.
type CommitRange struct {
	First causal.Dot `json:"first"`
	Last  causal.Dot `json:"last"`
}

func appendRange(ranges []CommitRange, epoch causal.Epoch, first, last uint64) []CommitRange {
	if first > last {
		return ranges
	}
	return append(ranges, CommitRange{causal.Dot{Epoch: epoch, Sequence: first}, causal.Dot{Epoch: epoch, Sequence: last}})
}

func (r CommitRange) contains(dot causal.Dot) bool {
	return r.First.Compare(dot) <= 0 && dot.Compare(r.Last) <= 0
}

// NewReport returns the report of a store that needs no repair.
func NewReport() Report {
	return Report{Problems: []string{}, Rewritten: []RewrittenCommit{}, Lost: []CommitRange{}, HeldElsewhere: []CommitRange{}}
}

// AddEarlier adds the report of an earlier repair of the same store.
func (r *Report) AddEarlier(earlier Report) {
	if len(r.Problems) == 0 {
		*r = earlier
		return
	}
	r.Problems, r.Lost, r.Rewritten = appendMissing(earlier.Problems, r.Problems), appendMissing(earlier.Lost, r.Lost), appendMissing(earlier.Rewritten, r.Rewritten)
	r.SalvagedLocalTables, r.LostLocalTables = appendMissing(earlier.SalvagedLocalTables, r.SalvagedLocalTables), appendMissing(earlier.LostLocalTables, r.LostLocalTables)
	r.PartialResults = appendMissing(earlier.PartialResults, r.PartialResults)
	r.MayOmitLostCommits = r.MayOmitLostCommits || earlier.MayOmitLostCommits
	r.MigratedFromFormat = max(r.MigratedFromFormat, earlier.MigratedFromFormat)
}

// IsIncomplete reports whether other nodes hold commits that the store has lost.
func (r *Report) IsIncomplete() bool {
	return len(r.HeldElsewhere) > 0 || r.UnnamedReceivedCommitCount > 0
}

// IsLossless reports whether every unsent edit was salvaged.
func (r *Report) IsLossless() bool {
	return len(r.Lost)+len(r.LostLocalTables) == 0 && !r.MayOmitLostCommits && !slices.ContainsFunc(r.Rewritten, func(rewritten RewrittenCommit) bool { return !rewritten.IsComplete })
}

// appendMissing appends the elements of added that list lacks. It can modify both.
func appendMissing[T comparable](list, added []T) []T {
	isListed := map[T]bool{}
	for _, element := range list {
		isListed[element] = true
	}
	return append(list, slices.DeleteFunc(added, func(element T) bool { return isListed[element] })...)
}

func loadHistory(node *store.Store) (history Report, _ error) {
	encoded, err := node.GetLocal(historyKey)
	if encoded == nil {
		return history, err
	}
	return history, json.Unmarshal(encoded, &history)
}

func (r *storeRepair) saveHistory() error {
	if r.Branch != nil || len(r.report.Rewritten)+len(r.report.Lost) == 0 {
		return nil
	}
	history, err := loadHistory(r.target.Store)
	if err != nil {
		return err
	}
	encoded, _ := json.Marshal(Report{Rewritten: append(history.Rewritten, r.report.Rewritten...), Lost: append(history.Lost, r.report.Lost...)}) // cannot fail
	return r.target.SetLocal(historyKey, encoded, true)
}

// ListSalvagedCopies returns the commits that the repairs of source have made again, by their originals.
func ListSalvagedCopies(source *store.Store) (map[causal.Dot]causal.Dot, error) {
	repairs, err := loadHistory(source)
	copies := map[causal.Dot]causal.Dot{}
	// A later repair can have rewritten a commit again.
	for _, rewritten := range slices.Backward(repairs.Rewritten) {
		copies[rewritten.Original] = cmp.Or(copies[rewritten.Commit], rewritten.Commit)
	}
	return copies, err
}

// isReplaced reports whether the repairs of r have lost dot or given it a new ID.
func (r *Report) isReplaced(dot causal.Dot) bool {
	return slices.ContainsFunc(r.Lost, func(lost CommitRange) bool { return lost.contains(dot) }) ||
		slices.ContainsFunc(r.Rewritten, func(rewritten RewrittenCommit) bool { return rewritten.Original == dot })
}
