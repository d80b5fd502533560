package store

import (
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// The types of lower layers that every reader of rows needs, so that it imports only this package.
type (
	// Conflict is an open conflict of a row.
	Conflict = derive.Conflict
	// ConflictID identifies a Conflict on every node.
	ConflictID = derive.ConflictID
	// KeyRange selects entries of an index.
	KeyRange = kv.KeyRange
	// TableCounts holds the sizes of a table.
	TableCounts = derive.TableCounts
)
