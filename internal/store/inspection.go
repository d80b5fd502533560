package store

import (
	"context"
	"iter"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
)

// GetNodeName returns the name of the node that wrote an applied commit, pruned or not.
func (v *View) GetNodeName(dot causal.Dot) string {
	record, _ := v.store.graph.GetRecord(dot.Epoch)
	return record.Node
}

// GetWeight returns the cost of GetCommits, in operations.
func (b *LogBlock) GetWeight() int { return b.entry.weight }

// ReadCommits returns the commits in ranges, in causal order. ranges has at most one range per epoch.
func (v *View) ReadCommits(ctx context.Context, ranges []causal.Range) ([]commit.Commit, error) {
	positions, err := v.findPositions(ranges)
	if err != nil {
		return nil, err
	}
	selection, parts := newRangeSet(ranges), make([][]commit.Commit, len(positions))
	err = workerPool{ctx, v.store.options.WorkerCount}.run(len(positions), func(index int) error {
		block, err := v.getLogBlock(positions[index])
		if err != nil {
			return err
		}
		held, err := block.GetCommits()
		parts[index] = slices.DeleteFunc(held, func(candidate commit.Commit) bool { return !selection.contains(candidate.Dot) })
		return err
	})
	return slices.Concat(parts...), err
}

// ListSettingCommits returns, for each replicated setting whose key starts with prefix, the commit that
// wrote its value.
func (v *View) ListSettingCommits(prefix string) (map[string]causal.Dot, error) {
	dots := map[string]causal.Dot{}
	return dots, v.state.scanPrefix(settingSpace, []byte(prefix), func(key, stored []byte) error {
		if version := decodeSetting(stored); len(version.value) > 0 {
			dots[string(key)] = version.dot
		}
		return nil
	})
}

// ScanDeletedRows is ScanRows for the rows that are not shown. It does not decode the others.
func (v *View) ScanDeletedRows(table commit.TableID, visit func(key []byte, row *merge.Row) error) error {
	var row merge.Row
	return v.state.scanPrefix(getRowSpace(table), nil, func(key, stored []byte) error {
		if merge.IsShownEncoding(stored) {
			return nil
		}
		if err := row.Decode(stored); err != nil {
			return markCorrupt(err)
		}
		return visit(key, &row)
	})
}

// IndexReader is View.FindRows for many prefixes, which are fastest in ascending order. It is not safe
// for concurrent use, and must be closed.
type IndexReader struct{ reader *indexReader }

// NewIndexReader returns a reader of index, which can be table.Primary.
func (v *View) NewIndexReader(table *schema.Table, index *schema.Index) IndexReader {
	return IndexReader{newIndexReader(v.state, table, index, 0)}
}

// FindRows iterates over the keys of the shown rows whose entries start with the key components in
// prefix. A key is valid until the next step. A read error ends the iteration, and Close returns it.
func (r IndexReader) FindRows(prefix []byte) iter.Seq[[]byte] { return r.reader.findRows(prefix) }

// Close releases the reader.
func (r IndexReader) Close() error { return r.reader.cursor.close() }

// RowReaders reads rows of any table, with one RowReader for each. It is not safe for concurrent use, and
// must be closed.
type RowReaders struct {
	view    *View
	readers map[commit.TableID]*RowReader
}

// NewRowReaders returns readers of the view's rows.
func (v *View) NewRowReaders() *RowReaders {
	return &RowReaders{v, map[commit.TableID]*RowReader{}}
}

// GetReader returns the reader of table.
func (r *RowReaders) GetReader(table commit.TableID) *RowReader {
	if r.readers[table] == nil {
		r.readers[table] = r.view.NewRowReader(table)
	}
	return r.readers[table]
}

// GetRow is RowReader.GetRow. The row is valid until the next read of the same table.
func (r *RowReaders) GetRow(table commit.TableID, key []byte) (*merge.Row, error) {
	return r.GetReader(table).GetRow(key)
}

// Close releases the readers. GetRow has returned any read error.
func (r *RowReaders) Close() {
	for _, reader := range r.readers {
		_ = reader.Close()
	}
}
