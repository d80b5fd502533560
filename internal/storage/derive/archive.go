package derive

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/kv"
)

const (
	// maxInlineHistoryBytes bounds the history inside a shown row, so that a row edited thousands of times
	// costs no more to read and rewrite than any other.
	maxInlineHistoryBytes = 512
	// ArchivePartBytes is the size after which a part of a row's archive ends, at the end of a record.
	ArchivePartBytes = 16 << 10
	// ArchiveSuffixBytes is the length of what follows the row key in a key of kv.KindArchive.
	ArchiveSuffixBytes = 8
)

// GetArchivedRowKey returns the key of the row that a key of kv.KindArchive belongs to.
func GetArchivedRowKey(key []byte) []byte { return key[:len(key)-ArchiveSuffixBytes] }

// ArchiveRecords adds encoded history records to the archive of the row at key, during its EditRow. The first part of an
// edit is named by its content, so that writing it twice is harmless, and the others count on from it.
func (f *RowUpdater) ArchiveRecords(key, encoded []byte) error {
	if f.reportsLazyValues() {
		if err := f.base.ReportLazyValue.VisitHistory(f.Table.ID, key, encoded); err != nil {
			return err
		}
	}
	for _, part := range merge.SplitHistory(encoded, ArchivePartBytes) {
		if f.archiveSuffix++; f.archiveSuffix == 1 {
			f.archiveSuffix = 1 + xxhash.Sum64(part)>>1
		}
		f.keyAfter = binary.BigEndian.AppendUint64(append(f.keyAfter[:0], key...), f.archiveSuffix)
		f.runs[archiveRun].Add(f.keyAfter, part)
		f.row.History.HasArchive = true
	}
	return f.reportGrowth()
}

// DeleteArchive deletes the archived history of the row at key, during its EditRow.
func (f *RowUpdater) DeleteArchive(key []byte) error {
	return f.base.ScanPrefix(kv.GetArchiveSpace(f.Table.ID), key, func(archiveKey, _ []byte) error {
		f.runs[archiveRun].Add(archiveKey, nil)
		f.archiveSuffix = binary.BigEndian.Uint64(archiveKey[len(key):]) // new parts follow the deleted ones
		return nil
	})
}

// archiveLongHistory bounds the inline history. A tombstone keeps its last part, which marks it as one.
func (f *RowUpdater) archiveLongHistory(key []byte) error {
	size := f.row.History.GetSize()
	if size <= maxInlineHistoryBytes || size <= ArchivePartBytes && !f.row.SelectLastRow().IsShown() {
		return nil
	}
	f.history = f.row.History.Append(f.history[:0])
	if !f.row.SelectLastRow().IsShown() {
		parts := merge.SplitHistory(f.history, ArchivePartBytes)
		size -= len(parts[len(parts)-1])
	}
	f.row.History.SetInline(f.history[size:])
	return f.ArchiveRecords(key, f.history[:size])
}

// CollectRows drops the records of the expired commits from the rows at keys. It holds one part of a history at a
// time, and those that it rewrites.
func (f *RowUpdater) CollectRows(keys *kv.Run, expired causal.Coverer) error {
	for key := range (kv.SortedRuns{keys}).Iterate() {
		if err := f.EditRow(key, func(row *merge.Record) error { return f.collectRow(key, row, expired) }); err != nil {
			return err
		}
	}
	// EditRow can have added a part that sorts before the rewritten ones.
	f.runs[archiveRun] = *kv.CombineRuns(&f.runs[archiveRun])
	return nil
}

func (f *RowUpdater) collectRow(key []byte, row *merge.Record, expired causal.Coverer) error {
	if err := cascade.MarkLastParents(f.Table, row, expired); err != nil {
		return kv.MarkCorrupt(err)
	}
	collector := merge.Collector{Expired: expired}
	for _, inspect := range [...]func([]merge.Supersession){collector.FindMissingValues, collector.SaveMissingValues} {
		err := ScanRecords(f.base, f.Table.ID, key, row, func(_ []byte, records []merge.Supersession) error {
			inspect(records)
			return nil
		})
		if err != nil {
			return err
		} else if !collector.HasMissingValues() {
			break
		}
	}
	f.base.SideEffects.addSuperseded(f.Table.ID, key, collector.ListSharedReferences())
	hasArchive := false
	return ScanRecords(f.base, f.Table.ID, key, row, func(archiveKey []byte, records []merge.Supersession) error {
		retained, isChanged := collector.FilterRecords(row, records)
		if archiveKey == nil {
			collector.FinishCollection(row, retained, hasArchive)
		} else if hasArchive = hasArchive || retained != nil; isChanged {
			f.runs[archiveRun].Add(archiveKey, retained)
		}
		return nil
	})
}
