package store

import (
	"github.com/tidwall/btree"

	"meshdb/internal/schema"
	"meshdb/internal/value"
)

// Reader is the reading half of a Transaction.
type Reader interface {
	Get(table *schema.Table, key []byte) ([]value.Value, error)
	Scan(table *schema.Table, index *schema.Index, keys KeyRange) (*Iterator, error)
}

// Freeze returns a reader that sees the transaction's writes up to this call, and no later ones, for
// several scans of index. It is valid until the transaction ends.
func (t *Transaction) Freeze(table *schema.Table, index *schema.Index) (Reader, error) {
	if err := t.prepareScan(table, index); err != nil {
		return nil, err
	}
	return &Transaction{view: t.view, pending: t.pending.clone()}, nil
}

// DiscardChanges undoes every change and lock, and keeps the snapshot.
func (t *Transaction) DiscardChanges() {
	t.pending = Savepoint{writes: btree.NewMap[string, []byte](16), catalog: t.view.GetCatalog()}
}

// HasWritten reports whether the transaction has put or deleted the row at key.
func (t *Transaction) HasWritten(table *schema.Table, key []byte) bool {
	_, found := t.pending.writes.Get(string(getRowSpace(table.ID).getKey(key)))
	return found
}

// GetLastChange returns the latest change of ChangeSchema, as Catalog.Plan completed it.
func (t *Transaction) GetLastChange() schema.Change {
	return t.pending.changes[len(t.pending.changes)-1]
}
