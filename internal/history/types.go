// Package history reads a node's past (log, show, diff, the history of a row) and reverts commits.
//
// Requests carry commit IDs, table names and row keys as users type them, and results marshal to JSON,
// so that the command line, SQL and HTTP share one implementation. A table is named "table", which
// means the database main or else the only table of that name, or "database.table".
package history

import (
	"encoding/json"
	"time"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/schema"
)

// Commit describes a retained commit. For a pruned one, only ID, Node and IsPruned are set.
type Commit struct {
	ID     causal.Dot `json:"id"`
	Node   string     `json:"node"`
	Author string     `json:"author"`
	User   string     `json:"user,omitempty"` // the application user
	Time   time.Time  `json:"time,omitzero"`
	// ArrivalTime is when this node applied the commit, by its own clock. It is zero if that is unknown.
	ArrivalTime time.Time    `json:"arrival_time,omitzero"`
	Kind        string       `json:"kind"`
	Message     string       `json:"message"`
	Parents     []causal.Dot `json:"parents"`
	RowCount    int          `json:"row_count"`
	IsPruned    bool         `json:"pruned,omitzero"`
}

// Page selects a part of a list. A Limit of zero selects everything from Offset on.
type Page struct {
	Offset int `json:"offset"`
	Limit  int `json:"limit"`
}

// Validate refuses a negative Offset or Limit.
func (p Page) Validate() error {
	if p.Offset < 0 || p.Limit < 0 {
		return NewError(ErrInvalidInput, "offset %d and limit %d must not be negative", p.Offset, p.Limit)
	}
	return nil
}

// Contains reports whether the list element at index is on the page.
func (p Page) Contains(index int) bool {
	return index >= p.Offset && (p.Limit == 0 || index-p.Offset < p.Limit)
}

// RowName identifies a row for users.
type RowName struct {
	Database string `json:"database"`
	Table    string `json:"table_name"`
	// Key is a JSON array of the primary key's values.
	Key json.RawMessage `json:"row_key"`
	// ID tells the row from the others that have or had its key; see RowSelector. It is empty in a listed conflict, whose own ID does that.
	ID string `json:"row_id,omitempty"`
}

// String returns a form such as `patients [7]`, for error messages.
func (n RowName) String() string { return n.Table + " " + string(n.Key) }

// The values of RowChange.Action and RowEvent.Action.
const (
	ActionInsert  = "insert"
	ActionUpdate  = "update"
	ActionDelete  = "delete"
	ActionReplace = "replace" // the key passed to another row
)

// RowChange is a change of one row.
type RowChange struct {
	RowName
	Action  string         `json:"action"`
	Outcome string         `json:"outcome,omitempty"`
	Columns []ColumnChange `json:"columns"`
	// IsPending is true for a deletion that only opened a conflict.
	IsPending bool `json:"pending,omitzero"`
	// IsIncomplete is true if this node does not retain all prior values. An insert can then have been a replace.
	IsIncomplete bool `json:"incomplete,omitzero"`
}

// ColumnChange is a change of one cell. Before and After are JSON scalars. Before is absent in an insert
// or if it is no longer retained, and After is absent in a delete.
type ColumnChange struct {
	Column string          `json:"column"`
	Before json.RawMessage `json:"before,omitempty"`
	After  json.RawMessage `json:"after,omitempty"`
	// Discarded holds the values that a resolution decided against.
	Discarded []json.RawMessage `json:"discarded,omitempty"`
	// IsPending is true for a value that only opened a conflict.
	IsPending bool `json:"pending,omitzero"`
	// Policy is set for a pending value in a column with the policy latest or max, which decides on it in place of a conflict.
	Policy schema.Policy `json:"policy,omitempty"`
	// IsNameReused is true if the column was dropped, and a live column has its name.
	IsNameReused bool `json:"name_reused,omitzero"`
}

// setPending takes a cell of column, in a row that is shown if isRowShown.
func (c *ColumnChange) setPending(column *schema.Column, isPending, isRowShown bool) {
	if c.IsPending = isPending; isPending && isRowShown && column.Drop == nil && !column.HasUpdateConflicts() {
		c.Policy = column.Policy
	}
}

// Changes is one page of the changes of a commit, a range of commits or a branch.
type Changes struct {
	SchemaChanges []string    `json:"schema_changes"`
	RowCount      int         `json:"row_count"` // on all pages
	Rows          []RowChange `json:"rows"`
}

// ChangeFilter selects row changes.
type ChangeFilter struct {
	Table string `json:"table"`
	Page
}
