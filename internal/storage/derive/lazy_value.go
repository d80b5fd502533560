package derive

import (
	"bytes"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/valuestore"
)

// LazyValue is a reference with the version that holds it.
type LazyValue struct {
	value.Reference
	Table commit.TableID
	// RowKey is the key of the stored record, that is, the row's birth key.
	RowKey []byte
	Column commit.ColumnID
	// Commit and Clock are zero in a request for the content.
	Commit causal.Dot
	Clock  causal.Clock
}

// GetKey returns the key of the content.
func (v LazyValue) GetKey() valuestore.Key { return valuestore.Key{Hash: v.Hash, Length: v.Length} }

// LazyValueVisitor receives references, which it may keep.
type LazyValueVisitor func(LazyValue)

// VisitVersions visits the references among versions, which are of the record at key.
func (visit LazyValueVisitor) VisitVersions(table commit.TableID, key []byte, versions []merge.Version) {
	for index := range versions {
		if version := &versions[index]; version.Value.IsReference() {
			visit(LazyValue{version.Value.GetReference(), table, bytes.Clone(key), version.Column, version.Dot, version.Clock})
		}
	}
}

// VisitHistory is VisitVersions for encoded history records.
func (visit LazyValueVisitor) VisitHistory(table commit.TableID, key, encoded []byte) error {
	if !bytes.Contains(encoded, value.ReferencePrefix) {
		return nil
	}
	records, err := merge.DecodeHistory(nil, encoded)
	for _, record := range records {
		visit.VisitVersions(table, key, record.Versions)
	}
	return kv.MarkCorrupt(err)
}

// VisitRecord is VisitVersions for the versions and the inline history of record.
func (visit LazyValueVisitor) VisitRecord(table commit.TableID, key []byte, record *merge.Record) error {
	visit.VisitVersions(table, key, record.Versions)
	return visit.VisitHistory(table, key, record.History.Append(nil))
}

func (f *RowUpdater) reportsLazyValues() bool {
	return f.Table.MayHoldReferences && f.base.ReportLazyValue != nil
}
