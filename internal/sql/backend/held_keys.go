package backend

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/autoincrement"
	"meshdb/internal/storage/store"
)

// keyReader reads the AUTO_INCREMENT column of a table in one transaction. It must be closed.
type keyReader struct {
	transaction *store.Transaction
	table       *schema.Table
	position    int
	// index starts with the column. It is nil if there is none.
	index    *schema.Index
	versions *store.RowReader
}

func newKeyReader(transaction *store.Transaction, table *schema.Table, position int) keyReader {
	reader := keyReader{transaction: transaction, table: table, position: position, versions: transaction.GetView().NewRowReader(table.ID)}
	startsWithColumn := func(index *schema.Index) bool { return index.Positions[0] == position }
	if startsWithColumn(table.Primary) {
		reader.index = table.Primary
	} else if found := slices.IndexFunc(table.Indexes, startsWithColumn); found >= 0 {
		reader.index = table.Indexes[found]
	}
	return reader
}

func (r keyReader) close() { _ = r.versions.Close() } // each read has returned its error

func (r keyReader) encodeKey(key uint64) []byte {
	return r.table.Columns[r.position].Type.AppendKey(nil, value.FromInteger(int64(key)))
}

// isKeyTaken reports whether the column holds key or, if it is the primary key, ever held it.
func (r keyReader) isKeyTaken(key uint64) (bool, error) {
	encoded := r.encodeKey(key)
	if r.isPrimaryKey() {
		row, err := r.versions.GetRow(encoded)
		return err == nil && (len(row.Versions) > 0 || r.transaction.HasWritten(r.table, encoded)), err
	}
	found, err := r.findFirstKey(store.GetPrefixRange(encoded))
	return found != 0, err
}

func (r keyReader) isPrimaryKey() bool {
	return r.index == r.table.Primary && len(r.index.Positions) == 1
}

// findHighestTakenKey returns the highest positive key for which isKeyTaken is true, or zero.
func (r keyReader) findHighestTakenKey() (uint64, error) { return r.findTakenKeyBelow(nil) }

// findTakenKeyBelow is findHighestTakenKey with a bound, which can be nil.
func (r keyReader) findTakenKeyBelow(upper []byte) (uint64, error) {
	highest, err := r.findFirstKey(store.KeyRange{Lower: r.encodeKey(1), Upper: upper, Reverse: true})
	if err != nil || !r.isPrimaryKey() {
		return highest, err
	}
	encoded, err := r.transaction.GetView().FindLastKey(r.table.ID, upper)
	if encoded == nil {
		return highest, err
	} else if decoded, isValid := value.DecodeKey(nil, encoded); isValid {
		highest = max(highest, getPositiveKey(decoded))
	}
	return highest, err
}

// findFirstKey returns the first key in keys, which are positive, or zero.
func (r keyReader) findFirstKey(keys store.KeyRange) (key uint64, _ error) {
	if r.index == nil {
		return 0, nil
	}
	rows, err := r.transaction.ScanBetweenWrites(r.table, r.index, keys)
	if err != nil {
		return 0, err
	}
	if rows.Next() {
		key = getPositiveKey(rows.GetValues()[r.position])
	}
	return key, rows.Close()
}

// getPositiveKey returns zero for a value that is not a positive signed integer.
func getPositiveKey(stored value.Value) uint64 {
	if stored[0] != value.TagInteger {
		return 0
	}
	return uint64(max(stored.GetInteger(), 0))
}

// MayBeGeneratedKey reports whether number can be an AUTO_INCREMENT key that is larger than MySQL would have generated.
// The nearest value that fits a narrower column would refer to another row, or to none.
func MayBeGeneratedKey(ctx *sql.Context, number uint64) (bool, error) {
	transaction := getTransaction(ctx)
	for _, opened := range transaction.sources {
		for _, table := range opened.GetCatalog().Tables {
			if mayBeKey, err := transaction.mayBeKeyOf(opened, table, number); mayBeKey || err != nil {
				return mayBeKey, err
			}
		}
	}
	return false, nil
}

func (t *Transaction) mayBeKeyOf(opened *source, table *schema.Table, number uint64) (bool, error) {
	switch position := findAutoIncrementPosition(table); {
	case position < 0 || number >= autoincrement.BigintKeyLimit:
		return false, nil
	case number >= autoincrement.MinBigintKey:
		return table.Columns[position].GeneratesBigintKeys(), nil
	case number >= autoincrement.FounderRangeEnd:
		return t.provider.keys.IsClaimed(number)
	case table.Columns[position].IsWidenedKey && !table.Columns[position].GeneratesBigintKeys() && table.Drop == nil:
		reader := newKeyReader(opened.Transaction, table, position)
		defer reader.close()
		return reader.isKeyTaken(number)
	default:
		return false, nil
	}
}
