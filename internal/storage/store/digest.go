package store

import (
	"context"
	"crypto/sha256"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/base/wire"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/kv"
)

// DigestTables returns a digest of the names, columns and shown rows of all live replicated tables.
func (v *View) DigestTables(ctx context.Context) ([sha256.Size]byte, error) {
	return v.DigestRows(ctx, v.scanShownValues)
}

// RowScan calls visit with the values of rows of table, in the order of its primary key.
type RowScan func(table *schema.Table, visit func([]value.Value)) error

// DigestRows is DigestTables for the rows of scanRows, which is called concurrently.
func (v *View) DigestRows(ctx context.Context, scanRows RowScan) ([sha256.Size]byte, error) {
	var tables []*schema.Table
	for _, database := range v.state.Catalog.Databases {
		tables = append(tables, database.Tables...)
	}
	tables = slices.DeleteFunc(tables, func(table *schema.Table) bool { return table.IsLocal })
	digests := make([]byte, len(tables)*sha256.Size)
	err := concurrent.Pool{Context: ctx, Size: v.Store.options.WorkerCount}.Run(len(tables), func(index int) error {
		digest, err := digestTable(tables[index], scanRows)
		copy(digests[index*sha256.Size:], digest)
		return err
	})
	return sha256.Sum256(digests), err
}

func digestTable(table *schema.Table, scanRows RowScan) ([]byte, error) {
	buffer := wire.AppendBytes(wire.AppendBytes(nil, table.DatabaseName), table.Name)
	for _, column := range table.Columns {
		buffer = wire.AppendBytes(wire.AppendBytes(buffer, column.Name), column.Type.GetSQLType().String())
	}
	hash := sha256.New()
	hash.Write(buffer)
	err := scanRows(table, func(values []value.Value) {
		buffer = buffer[:0]
		for _, shown := range values {
			buffer = append(buffer, shown...)
		}
		hash.Write(buffer)
	})
	return hash.Sum(nil), err
}

func (v *View) scanShownValues(table *schema.Table, visit func([]value.Value)) error {
	decoder, rows := merge.NewValueReader(table, nil), kv.GetRowSpace(table.ID)
	return v.state.ScanPrefix(rows, nil, func(key, stored []byte) error {
		values, err := v.decodeValues(decoder, table, key, stored, func(birthKey []byte) ([]byte, error) { return v.state.Get(rows, birthKey) })
		if values != nil {
			visit(values)
		}
		return err
	})
}

// DigestSchema returns the sum of the hashes of the IDs of the schema commits.
func (v *View) DigestSchema() (digest uint64, err error) {
	err = v.state.ScanPrefix(kv.SchemaSpace, nil, func(key, _ []byte) error {
		digest += xxhash.Sum64(key)
		return nil
	})
	return digest, err
}
