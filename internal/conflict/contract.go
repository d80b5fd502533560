package conflict

import (
	"context"

	"meshdb/internal/history"
	"meshdb/internal/store"
)

// Action is a way to resolve a conflict.
type Action string

// The actions.
const (
	ActionKeep    Action = "keep"    // what the tables show stands
	ActionChoose  Action = "choose"  // the version named by Request.Version wins
	ActionRestore Action = "restore" // the deleted row, missing parent, or dropped table or column returns
	ActionDelete  Action = "delete"  // the listed row is deleted
)

// Request says how to resolve conflicts.
type Request struct {
	Action Action `json:"action"`
	// Version is an ID from detail.versions[].id. In bulk it is a commit ID, and defaults to Filter.Commit.
	Version string `json:"version"`
	history.CommitOptions
}

// Result describes a resolution or its dry run.
type Result struct {
	history.CommitResult
	ResolvedCount int `json:"resolved_count"`
}

// Resolve resolves the conflict with the given ID.
func Resolve(ctx context.Context, target *store.Store, id string, request Request) (Result, error) {
	panic("unimplemented")
}

// ResolveAll resolves every conflict that passes filter, as one commit. If the action is refused for one
// of them, none is resolved.
func ResolveAll(ctx context.Context, target *store.Store, filter Filter, request Request) (Result, error) {
	panic("unimplemented")
}
