package snapshot

import (
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// An interrupted snapshot whose export is gone becomes a part of a transfer. Any node that holds the part's commits can
// continue it with another snapshot, whose base for the rows that have arrived is the part's commit set.

// MaxPartCount bounds the parts that a Request lists. A transfer can have any number.
const MaxPartCount = 32

// TransferID is the start of an ID. The snapshots of one transfer share it.
type TransferID [8]byte

// GetTransferID returns the transfer that the snapshot belongs to.
func (id ID) GetTransferID() TransferID { return TransferID(id[:]) }

// RowPosition is a row's position in a snapshot.
type RowPosition struct {
	Table commit.TableID
	Key   []byte
}

// PartEnd names a part, and the last row that it supplies.
type PartEnd struct {
	ID      ID
	LastRow RowPosition
}

// Sender describes the node that is asked to continue a transfer.
type Sender struct {
	Coverage          causal.Coverer
	HasPendingHistory bool
}

// Part describes what has arrived of an interrupted snapshot.
type Part struct {
	ID      ID
	LastRow RowPosition
	// Vector is the sender's commit set.
	Vector          causal.Vector
	LacksRowHistory bool
	ParentTables    TableOrder
}
