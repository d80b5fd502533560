package store

import (
	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
)

// generatedKeys bounds the keys of MarkGenerated in one table.
type generatedKeys struct {
	position    int
	first, last int64
}

// MarkGenerated records that the keys from first to last, of the primary key column at position, are generated ones. A disk image can
// repeat one below 2^40, so the transaction's insert of that conflicts with a concurrent insert of it, even if their values are equal.
func (t *Transaction) MarkGenerated(table commit.TableID, position int, first, last int64) {
	if earlier, isFound := t.generatedKeys[table]; isFound {
		first, last = min(first, earlier.first), max(last, earlier.last)
	} else if t.generatedKeys == nil {
		t.generatedKeys = map[commit.TableID]generatedKeys{}
	}
	t.generatedKeys[table] = generatedKeys{position, first, last}
}

// hasGeneratedKey reports whether MarkGenerated covers the row with values.
func (t *Transaction) hasGeneratedKey(table commit.TableID, values []value.Value) bool {
	keys, isFound := t.generatedKeys[table]
	if !isFound || values == nil || values[keys.position][0] != value.TagInteger {
		return false
	}
	key := values[keys.position].GetInteger()
	return keys.first <= key && key <= keys.last
}
