// Package conflict lists and resolves open conflicts. Its errors have the classes of package history.
package conflict

import (
	"context"
	"encoding/json"
	"iter"

	"meshdb/internal/history"
	"meshdb/internal/store"
)

// Conflict is an open conflict. Except for Commits, it is equal on all nodes with the same commits.
type Conflict struct {
	ID   string `json:"id"`
	Kind string `json:"kind"`
	// RowName.Key is the empty array in a conflict between schema changes, whose table can be empty too.
	history.RowName
	// Column is empty unless Kind is "update".
	Column string          `json:"column_name,omitempty"`
	Detail json.RawMessage `json:"detail"`
	// Actions lists the actions that fit the kind.
	Actions []Action `json:"actions"`
	// Commits says who wrote the versions in Detail, and when. Only List and Get set it.
	Commits []history.Commit `json:"commits,omitempty"`
}

// Filter selects conflicts. Its zero value selects all.
type Filter struct {
	Table string `json:"table"`
	Kind  string `json:"kind"`
	// Commit selects the conflicts that hold a version written by the commit with this ID.
	Commit string `json:"commit"`
}

// Read iterates over the open conflicts that pass filter, in an order that is equal on every node. An
// error ends the iteration.
func Read(ctx context.Context, view *store.View, filter Filter) iter.Seq2[Conflict, error] {
	panic("unimplemented")
}

// Listing is one page of conflicts.
type Listing struct {
	Conflicts     []Conflict `json:"conflicts"`
	ConflictCount int        `json:"conflict_count"` // on all pages
}

// List returns one page of Read, with each conflict's Commits.
func List(ctx context.Context, view *store.View, filter Filter, page history.Page) (Listing, error) {
	panic("unimplemented")
}

// Get returns the conflict with the given ID, or history.ErrNotFound if it is not open.
func Get(view *store.View, id string) (Conflict, error) { panic("unimplemented") }

// ComputeDigest returns a hexadecimal digest of all open conflicts with their details.
func ComputeDigest(ctx context.Context, view *store.View) (string, error) { panic("unimplemented") }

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
