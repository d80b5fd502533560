package scopesync

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/scoping"
	"meshdb/internal/sync/snapshot"
)

// maxInMemoryChangeCount is the size of a download from which its rows go to table files, in bounded memory.
const maxInMemoryChangeCount = 2048

// replaceRecords folds the remaining frames.
func (j *installation) replaceRecords() error {
	j.names.addTo(j.replacement)
	stepBytes := j.view.Store.GetOptions().StepBytes
	coveredKeyCount := 0
	for _, keys := range j.coveredKeys {
		coveredKeyCount += len(keys)
	}
	if j.isLarge(j.view.Store) || coveredKeyCount >= newPartLimits(j.view.Store).minStreamedKeyCount/2 {
		j.ingestion.ClaimResources()
	}
	var fold *derive.SteppedFold
	var tasks []derive.FoldTask
	decodedBytes := 0
	startStep := func() error {
		step := derive.NewFoldStep(tasks)
		tasks, decodedBytes = nil, 0
		return fold.StartStep(step)
	}
	err := j.readIntervals(func(next *interval) error {
		// The table files of two steps must not interleave.
		if j.hasAnyTableOrder && len(tasks) > 0 && tasks[0].Table != next.table {
			if err := startStep(); err != nil {
				return err
			}
		}
		tasks, decodedBytes = append(tasks, derive.FoldTask{Table: next.table, Run: next.run}), decodedBytes+next.measureDecodedBytes()
		if fold == nil && (j.isWhole || j.hasAnyTableOrder || j.changeCount > maxInMemoryChangeCount || decodedBytes > stepBytes/8) {
			fold = j.ingestion.NewFold(derive.StepSize(stepBytes / 8)) // a scoped laptop has half the memory of a full one
			fold.TrustsVerdicts = len(j.tail) == 0
		}
		if fold == nil || decodedBytes < stepBytes/32 {
			return nil
		}
		return startStep()
	})
	switch {
	case fold == nil && err == nil:
		err = j.ingestion.EditRows(tasks)
	case err == nil:
		if err = startStep(); err == nil {
			err = fold.Finish()
		}
	case fold != nil:
		err = cmp.Or(fold.Wait(), err)
	}
	if errors.Is(err, snapshot.ErrInvalidBlock) || errors.Is(err, merge.ErrMalformedKey) && !errors.Is(err, kv.ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrInvalidDownload, err)
	} else if err == nil && j.keptChecksum.Load() != j.omittedChecksum {
		return ErrNeedsWholeCopy
	}
	return err
}

// interval is the task for one frameGroup.
type interval struct {
	*installation
	frameGroup
	table *schema.Table
	// keptHashes has those of the group's frame that no record has matched yet.
	keptHashes []byte
}

// readIntervals visits intervals that cover every key of every table. Unless the header has hasAnyTableOrder, they are ordered by table ID.
func (j *installation) readIntervals(visit func(*interval) error) error {
	remaining := derive.ListReplicatedTables(j.ingestion.GetCatalog())
	// finishTable visits the keys of remaining[index] from lower on, which no frame has.
	finishTable := func(index int, lower string) error {
		table := remaining[index]
		if remaining = slices.Delete(remaining, index, index+1); !j.isWhole && len(j.coveredKeys[table.ID]) == 0 {
			return nil
		}
		return visit(&interval{installation: j, frameGroup: frameGroup{lower: lower}, table: table})
	}
	err := readGroups(&j.frames, &j.header, j.recordFrame, func(group frameGroup) (err error) {
		for err == nil && !j.hasAnyTableOrder && len(remaining) > 0 && remaining[0].ID < group.table {
			err = finishTable(0, "")
		}
		index := slices.IndexFunc(remaining, func(table *schema.Table) bool { return table.ID == group.table })
		if err != nil || index < 0 {
			return cmp.Or(err, fmt.Errorf("%w: table %016x is unknown", ErrInvalidDownload, uint64(group.table)))
		} else if err := visit(&interval{j, group, remaining[index], group.frames[0].keptHashes}); err != nil || !group.endsTable {
			return err
		}
		return finishTable(index, group.upper)
	})
	for err == nil && len(remaining) > 0 {
		err = finishTable(0, "")
	}
	return err
}

// recordFrame stores the names of frame, and counts its changes.
func (j *installation) recordFrame(frame *recordFrame) {
	frame.names.addTo(j.replacement)
	for _, block := range frame.blocks {
		j.result.RecordCount += block.RowCount
	}
	j.result.EvictedKeyCount += len(frame.evictedKeys)
}

// keyCursor yields ascending keys. peekKey returns "" at the end.
type keyCursor struct {
	peekKey func() string
	skipKey func()
}

func newSliceCursor(keys []string) keyCursor {
	return keyCursor{func() string { return cmp.Or(keys[:min(1, len(keys))]...) }, func() { keys = keys[1:] }}
}

func (i *interval) run(updater *derive.RowUpdater) (err error) {
	rows := i.view.GetState().NewCursor(kv.GetRowSpace(i.table.ID))
	defer kv.CloseCursor(rows, &err)
	keptRows := i.view.GetState().NewCursor(kv.GetRowSpace(i.table.ID))
	defer kv.CloseCursor(keptRows, &err)
	// unlisted has the keys that need an edit or a check even if the frame lacks them.
	covered := i.coveredKeys[i.table.ID]
	start, _ := slices.BinarySearch(covered, i.lower)
	unlisted := newSliceCursor(covered[start:])
	if isValid := i.isWhole && rows.Seek([]byte(i.lower)); isValid {
		unlisted.skipKey = func() { isValid = rows.Next() }
		unlisted.peekKey = func() string {
			if !isValid {
				return ""
			}
			return string(rows.GetKey())
		}
	}
	// advance handles the unlisted keys below bound. It skips bound itself if that is listed.
	advance := func(bound []byte, isListed bool) (err error) {
		for key := unlisted.peekKey(); err == nil && key != "" && (len(bound) == 0 || key < string(bound) || isListed && key == string(bound)); key = unlisted.peekKey() {
			if unlisted.skipKey(); key == string(bound) {
				break
			} else if i.isWhole && len(i.keptHashes) == 0 {
				err = i.replaceRecord(updater, []byte(key), nil)
			} else {
				err = i.keepRecord(updater, []byte(key), keptRows.Lookup([]byte(key)))
			}
		}
		return err
	}
	err = i.scanRecords(func(key []byte, record *merge.Record) error {
		if err := advance(key, true); err != nil {
			return err
		}
		return i.replaceRecord(updater, key, record)
	})
	if err != nil {
		return err
	}
	return advance([]byte(i.upper), false)
}

// keepRecord adds a record that the download omits to the checksum. A whole copy evicts it instead, unless it has the next of keptHashes.
func (i *interval) keepRecord(updater *derive.RowUpdater, key, stored []byte) error {
	record, err := undoTail(i.view.GetState(), i.tail, i.table.ID, key, stored)
	if err != nil || record == nil && !i.isWhole {
		return cmp.Or(err, ErrNeedsWholeCopy)
	} else if record == nil {
		return i.replaceRecord(updater, key, nil)
	}
	// derive.ApplyInScope and hideEvictedRows give a verdict to an evicted row. The sender's record has none, or it would not be omitted.
	verdicts := record.Verdicts
	record.Verdicts = nil
	for _, verdict := range verdicts {
		if i.isWhole || verdict.Kind != merge.VerdictOutside {
			record.Verdicts = append(record.Verdicts, verdict)
		}
	}
	fingerprint := scoping.GetFingerprint(i.table.ID, record)
	if i.isWhole {
		var isKept bool
		if i.keptHashes, isKept = bytes.CutPrefix(i.keptHashes, appendKeptHash(nil, fingerprint)); !isKept {
			return i.replaceRecord(updater, key, nil)
		}
	}
	if i.keptChecksum.Add(fingerprint); merge.IsTombstoneEncoding(stored) || len(record.Verdicts) < len(verdicts) {
		return i.replaceRecord(updater, key, record) // only the tail may leave a tombstone; see derive.checkScopedChild
	}
	return nil
}

// replaceRecord stores received, which is nil for an eviction, with the tail applied.
func (i *interval) replaceRecord(updater *derive.RowUpdater, key []byte, received *merge.Record) error {
	return updater.EditRow(key, func(record *merge.Record) error {
		id := derive.RowID{Table: i.table.ID, Key: string(key)}
		operations := i.tailIndex.operations[id]
		if received == nil {
			i.replacement.RecordEviction(id, record)
		} else if i.view.GetScope() != nil {
			i.addArrivals(record, received)
			i.replacement.RecordPartialRecord(id, record, received)
		}
		if record.History.HasArchive {
			if err := updater.DeleteArchive(key); err != nil {
				return err
			}
		}
		if record.Reset(); received != nil {
			for _, version := range received.Versions {
				if record.AddVersion(version); version.Value == nil {
					return fmt.Errorf("%w: a version lacks its value", ErrInvalidDownload)
				}
			}
			record.Verdicts = received.Verdicts
		}
		if len(operations) == 0 {
			return nil
		}
		var baseGenerations []uint32
		for _, version := range record.GetPresence() {
			baseGenerations = append(baseGenerations, version.Generation)
		}
		var operation commit.Operation
		for _, replayed := range operations {
			encoded, err := i.tailIndex.readOperation(replayed)
			if err != nil {
				return err
			} else if err := operation.Read(new(wire.NewReader(encoded))); err != nil {
				return kv.MarkCorrupt(err)
			}
			derive.ApplyInScope(record, &operation, replayed.stamp)
		}
		if i.changesScope && (i.rules == nil || i.rules.ByTable[i.table.ID] == nil || i.rules.ByTable[i.table.ID].Kind != scope.KindShared) {
			i.hideInsertedRows(record)
			return nil
		}
		return i.hideEvictedRows(record, baseGenerations)
	})
}

// hideInsertedRows hides each row of record that the tail, which is of the former scope, has inserted or returned. A later commit could copy its values.
func (i *interval) hideInsertedRows(record *merge.Record) {
	var verdicts []merge.Verdict
	for row := range record.IterateRows() {
		if !row.HasVerdict(merge.VerdictOutside) && slices.ContainsFunc(row.GetPresence(), func(version merge.Version) bool {
			return !version.IsDeletion() && i.tail[version.Dot.Epoch].Contains(version.Dot)
		}) {
			verdicts = append(verdicts, merge.Verdict{Generation: row.GetGeneration(), Kind: merge.VerdictOutside})
		}
	}
	record.Verdicts = slices.Concat(record.Verdicts, verdicts)
}

// addArrivals adds to arrived the versions of received that held lacks.
func (i *interval) addArrivals(held, received *merge.Record) {
	var previous causal.Dot
	for index := range received.Versions {
		version := &received.Versions[index]
		if version.Dot == previous || slices.ContainsFunc(held.GetRegister(version.Column), func(other merge.Version) bool { return other.Dot == version.Dot }) {
			continue
		}
		previous = version.Dot
		i.arrivedMutex.Lock()
		bounds := cmp.Or(i.arrived[previous.Epoch], causal.Range{Epoch: previous.Epoch, First: previous.Sequence})
		i.arrived[previous.Epoch] = causal.Range{Epoch: previous.Epoch, First: min(bounds.First, previous.Sequence), Last: max(bounds.Last, previous.Sequence)}
		i.arrivedMutex.Unlock()
	}
}

// hideEvictedRows hides each row of record, the result of replaceRecord, that only the tail makes live, unless the tail has inserted it and the node
// showed it. Such a row has lost its deletion, or the values of its insert. The download whose base has those commits decides it again.
// baseGenerations has the rows whose presence the base holds. They are as on a node that receives the tail after the base.
func (i *interval) hideEvictedRows(record *merge.Record, baseGenerations []uint32) error {
	var verdicts []merge.Verdict
	state := i.view.GetState()
	for row := range record.IterateRows() {
		if !row.IsShown() || row.HasVerdict(merge.VerdictOutside) || slices.Contains(baseGenerations, row.GetGeneration()) ||
			slices.ContainsFunc(row.GetPresence(), func(version merge.Version) bool { return !i.tail[version.Dot.Epoch].Contains(version.Dot) }) {
			continue
		}
		stored, err := state.Get(kv.GetRowSpace(i.table.ID), record.BirthKey)
		if err != nil {
			return err
		}
		var before merge.Record
		earlier, err := undoTail(state, i.tail, i.table.ID, record.BirthKey, stored)
		if err := errors.Join(err, derive.DecodeRow(&before, &state, i.table.ID, record.BirthKey, stored, derive.SelectNoValues)); err != nil {
			return err
		}
		if earlierRow := before.SelectRow(row.GetGeneration()); !earlierRow.IsShown() || earlierRow.HasVerdict(merge.VerdictOutside) ||
			earlier != nil && slices.Contains(earlier.ListGenerations(), row.GetGeneration()) {
			verdicts = append(verdicts, merge.Verdict{Generation: row.GetGeneration(), Kind: merge.VerdictOutside})
		}
	}
	record.Verdicts = slices.Concat(record.Verdicts, verdicts)
	return nil
}
