package store

import (
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
)

// BeginDetached starts a transaction on the tables of catalog, whose IDs the store must not have. Its write set holds all of their rows.
// It pins no snapshot, and ends only with Rollback.
func (s *Store) BeginDetached(catalog *schema.Catalog) *Transaction {
	view := &View{Store: s, isDetached: true, state: derive.State{State: kv.State{Snapshot: s.database}, Catalog: catalog}}
	view.Retain() // the last Release would close the database
	return s.beginOnView(view.Retain())
}

// CountWrittenKeys returns the number of rows that the transaction has put, deleted or locked.
func (t *Transaction) CountWrittenKeys() int { return t.pending.keyCount }
