package history

import (
	"context"
	"encoding/json"
	"iter"
	"time"

	"meshdb/internal/causal"
	"meshdb/internal/schema"
	"meshdb/internal/store"
)

// ParseCommitID parses a commit ID. Text that is no commit ID names no commit, so the error is ErrNotFound.
func ParseCommitID(text string) (causal.Dot, error) { panic("unimplemented") }

// FindTable returns the table with the given name. A live table has precedence over a dropped one.
func FindTable(catalog *schema.Catalog, name string) (*schema.Table, error) { panic("unimplemented") }

// ParseRowKey encodes a primary key given as a JSON array or, for a key of one column, as plain text.
func ParseRowKey(table *schema.Table, text string) ([]byte, error) { panic("unimplemented") }

// LogFilter selects commits. Its zero value selects all.
type LogFilter struct {
	Since   time.Time `json:"since"` // inclusive
	Until   time.Time `json:"until"` // exclusive
	Author  string    `json:"author"`
	Node    string    `json:"node"`
	Kind    string    `json:"kind"`
	Message string    `json:"message"` // a substring, compared without case
	Table   string    `json:"table"`
	RowKey  string    `json:"row_key"` // needs Table
	// Before is a commit ID. The list starts after that commit, which pages through the log.
	Before string `json:"before"`
	Limit  int    `json:"limit"` // zero for no limit
}

// ReadLog iterates over the retained commits that pass filter, from the last that this node applied to the
// first. An error ends the iteration.
func ReadLog(ctx context.Context, view *store.View, filter LogFilter) iter.Seq2[Commit, error] {
	panic("unimplemented")
}

// ListCommits collects ReadLog.
func ListCommits(ctx context.Context, view *store.View, filter LogFilter) ([]Commit, error) {
	panic("unimplemented")
}

// GetCommit describes a retained commit. It returns ErrNotFound for an unknown or pruned one.
func GetCommit(view *store.View, id string) (Commit, error) { panic("unimplemented") }

// CommitDetail is a commit with one page of its changes.
type CommitDetail struct {
	Commit Commit `json:"commit"`
	// RevertedBy is the revert that is in effect, if there is one.
	RevertedBy causal.Dot `json:"reverted_by,omitzero"`
	Changes
}

// ShowCommit returns a commit with the values before and after it.
func ShowCommit(ctx context.Context, view *store.View, id string, filter ChangeFilter) (CommitDetail, error) {
	panic("unimplemented")
}

// DiffCommits returns the net change of what the tables showed on this node between two commits of its
// log: after from, through to. An empty to means the latest commit.
func DiffCommits(ctx context.Context, view *store.View, from, to string, filter ChangeFilter) (Changes, error) {
	panic("unimplemented")
}

// RowHistory is the retained history of one row.
type RowHistory struct {
	RowName
	// Values holds what the row shows by column name, and is null if it is not shown.
	Values map[string]json.RawMessage `json:"values"`
	Events []RowEvent                 `json:"versions"` // newest first
}

// RowEvent is one commit's change to a row.
type RowEvent struct {
	Commit    Commit         `json:"commit"`
	Action    string         `json:"action"`
	Columns   []ColumnChange `json:"columns"`
	IsPending bool           `json:"pending,omitzero"`
	// VersionVector holds, by node, the latest commit to the row up to this one.
	VersionVector map[string]causal.Dot `json:"version_vector"`
}

// GetRowHistory returns the history of the row whose key is rowKey; see ParseRowKey.
func GetRowHistory(view *store.View, tableName, rowKey string) (RowHistory, error) {
	panic("unimplemented")
}

// RevertResult describes a revert or its dry run.
type RevertResult struct {
	CommitResult
	// DependentRows lists at most MaxDependentRowCount of the DependentRowCount rows that were written
	// since the reverted commits and refer to rows that the revert changes.
	DependentRows     []DependentRow `json:"dependent_rows"`
	DependentRowCount int            `json:"dependent_row_count"`
}

// MaxDependentRowCount bounds RevertResult.DependentRows.
const MaxDependentRowCount = 10_000

// DependentRow is a row whose reference to a reverted row needs a person's review.
type DependentRow struct {
	RowName
	ForeignKey string     `json:"foreign_key"`
	Parent     RowName    `json:"parent"`
	Commit     causal.Dot `json:"commit"` // wrote the reference
}

// Revert undoes the commits with the given IDs, as one new commit.
func Revert(ctx context.Context, target *store.Store, ids []string, options CommitOptions) (RevertResult, error) {
	panic("unimplemented")
}
