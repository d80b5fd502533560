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

type tailOperation struct {
	stamp   merge.Stamp
	encoded []byte
}

func indexOperations(commits []commit.Commit) map[derive.RowID][]tailOperation {
	operations := map[derive.RowID][]tailOperation{}
	for index := range commits {
		for body := commits[index].Body; len(body) > 0; {
			table, key, length := commit.MeasureOperation(body)
			id := derive.RowID{Table: table, Key: string(key)}
			operations[id], body = append(operations[id], tailOperation{merge.GetStamp(&commits[index].Header), body[:length]}), body[length:]
		}
	}
	return operations
}

// replaceRecords folds the remaining frames.
func (j *installation) replaceRecords() error {
	j.names.addTo(j.replacement)
	stepBytes := j.view.Store.GetOptions().StepBytes
	var fold *derive.SteppedFold
	var tasks []derive.FoldTask
	decodedBytes := 0
	err := j.readIntervals(func(next *interval) error {
		tasks = append(tasks, derive.FoldTask{Table: next.table, Run: next.run})
		for _, block := range next.frame.blocks {
			decodedBytes += block.GetDecodedBytes()
		}
		if fold == nil && (j.isWhole || j.changeCount > maxInMemoryChangeCount || decodedBytes > stepBytes/8) {
			fold = j.ingestion.NewFold(derive.StepSize(stepBytes / 3)) // a scoped laptop has half the memory of a full one
		}
		if fold == nil || decodedBytes < stepBytes/32 {
			return nil
		}
		step := derive.NewFoldStep(tasks)
		tasks, decodedBytes = nil, 0
		return fold.StartStep(step)
	})
	switch {
	case fold == nil && err == nil:
		err = j.ingestion.EditRows(tasks)
	case err == nil:
		if err = fold.StartStep(derive.NewFoldStep(tasks)); err == nil {
			err = fold.Finish()
		}
	case fold != nil:
		err = cmp.Or(fold.Wait(), err)
	}
	if errors.Is(err, snapshot.ErrInvalidBlock) || errors.Is(err, merge.ErrMalformedKey) && !errors.Is(err, kv.ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrInvalidDownload, err)
	} else if (err == nil || j.isWhole && errors.Is(err, ErrUploadFirst)) && j.keptChecksum.Load() != j.omittedChecksum {
		// A hash without a record evicts all later records of its frame, which the tail can need.
		return ErrNeedsWholeCopy
	}
	return err
}

// interval is the keys of a table from lower up to upper, with the frame that has their changes. An empty upper is no bound.
type interval struct {
	*installation
	table        *schema.Table
	lower, upper string
	frame        *recordFrame
}

// readIntervals visits intervals that cover every key of every table, in order.
func (j *installation) readIntervals(visit func(*interval) error) error {
	frame, err := j.readRecordFrame()
	for _, table := range derive.ListReplicatedTables(j.ingestion.GetCatalog()) {
		lower := ""
		for ; err == nil && frame != nil && frame.table == table.ID; frame, err = j.readRecordFrame() {
			first, last := frame.getBounds()
			if first < lower {
				return fmt.Errorf("%w: the records of table %s are out of order", ErrInvalidDownload, table.Name)
			} else if err := visit(&interval{j, table, lower, last + "\x00", frame}); err != nil {
				return err
			}
			lower = last + "\x00"
		}
		if err == nil && (j.isWhole || len(j.coveredKeys[table.ID]) > 0) {
			err = visit(&interval{j, table, lower, "", new(recordFrame)})
		}
	}
	if err == nil && frame != nil {
		return fmt.Errorf("%w: table %016x is unknown or out of order", ErrInvalidDownload, uint64(frame.table))
	}
	return err
}

// readRecordFrame returns nil at the end of the download.
func (j *installation) readRecordFrame() (*recordFrame, error) {
	encoded, err := j.frames.readFrame()
	if len(encoded) == 0 || err != nil {
		return nil, err
	}
	frame, err := decodeRecordFrame(encoded)
	if err != nil {
		return nil, err
	}
	frame.names.addTo(j.replacement)
	for _, block := range frame.blocks {
		j.result.RecordCount += block.RowCount
	}
	j.result.EvictedKeyCount += len(frame.evictedKeys)
	return frame, nil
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
	evicted, unlisted := newSliceCursor(slices.Compact(i.frame.evictedKeys)), newSliceCursor(covered[start:])
	if isValid := i.isWhole && rows.Seek([]byte(i.lower)); isValid {
		unlisted.skipKey = func() { isValid = rows.Next() }
		unlisted.peekKey = func() string {
			if !isValid {
				return ""
			}
			return string(rows.GetKey())
		}
	}
	// advance handles the keys below bound, and skips bound itself.
	advance := func(bound string) (err error) {
		for err == nil {
			evictedKey, unlistedKey := evicted.peekKey(), unlisted.peekKey()
			key := min(cmp.Or(evictedKey, unlistedKey), cmp.Or(unlistedKey, evictedKey))
			if key == "" || bound != "" && key > bound {
				break
			}
			if key == evictedKey {
				evicted.skipKey()
			}
			if key == unlistedKey {
				unlisted.skipKey()
			}
			if key != bound && (key == evictedKey || i.isWhole && len(i.frame.keptHashes) == 0) {
				err = i.replaceRecord(updater, []byte(key), nil)
			} else if key != bound {
				err = i.keepRecord(updater, []byte(key), keptRows.Lookup([]byte(key)))
			}
		}
		return err
	}
	for index := 0; index < len(i.frame.blocks) && err == nil; index++ {
		err = i.frame.blocks[index].Decode(func(key []byte, delta *merge.RowDelta) error {
			if err := advance(string(key)); err != nil {
				return err
			}
			return i.replaceRecord(updater, key, &merge.Record{Versions: delta.Versions, Verdicts: i.frame.verdicts[string(key)]})
		})
	}
	if err != nil {
		return err
	}
	return advance(i.upper)
}

// keepRecord adds a record that the download omits to the checksum. A whole copy evicts it instead, unless it has the next of keptHashes.
func (i *interval) keepRecord(updater *derive.RowUpdater, key, stored []byte) error {
	record, err := undoTail(i.view.GetState(), i.tail, i.table.ID, key, stored)
	if err != nil || record == nil && !i.isWhole {
		return cmp.Or(err, ErrNeedsWholeCopy)
	} else if record == nil {
		return i.replaceRecord(updater, key, nil)
	}
	// derive.ApplyInScope gives a verdict to the deletion of an evicted row. The sender's record has none, or it would not be omitted.
	verdicts := record.Verdicts
	record.Verdicts = nil
	for _, verdict := range verdicts {
		if i.isWhole || verdict.Kind != merge.VerdictOutside || !record.SelectRow(verdict.Generation).IsDeleted() {
			record.Verdicts = append(record.Verdicts, verdict)
		}
	}
	fingerprint := scoping.GetFingerprint(i.table.ID, record)
	if i.isWhole {
		var isKept bool
		if i.frame.keptHashes, isKept = bytes.CutPrefix(i.frame.keptHashes, appendKeptHash(nil, fingerprint)); !isKept {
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
		operations := i.tailOperations[id]
		if received == nil {
			i.replacement.RecordEviction(id, record)
		} else if i.view.GetScope() != nil {
			i.addArrivals(record, received)
			i.replacement.RecordPartialRecord(id, record, received)
		}
		movedGenerations, err := i.listMovedRows(record, len(operations) > 0)
		if err != nil {
			return err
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
		var operation commit.Operation
		for _, replayed := range operations {
			if err := operation.Read(new(wire.NewReader(replayed.encoded))); err != nil {
				return kv.MarkCorrupt(err)
			}
			derive.ApplyInScope(record, &operation, replayed.stamp)
		}
		for _, generation := range movedGenerations {
			if row := record.SelectRow(generation); row.HasVerdict(merge.VerdictOutside) || !row.IsShown() && !row.IsDeleted() {
				return fmt.Errorf("%w, and it evicts a row of table %s that they have moved", ErrUploadFirst, i.table.Name)
			}
		}
		if len(operations) == 0 {
			return nil
		}
		if i.changesScope && (i.rules == nil || i.rules.ByTable[i.table.ID] == nil || i.rules.ByTable[i.table.ID].Kind != scope.KindShared) {
			i.hideInsertedRows(record)
			return nil
		}
		return i.checkReplayedRows(record)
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

// listMovedRows returns the visible rows of held, a stored record, to which the tail has given another parent by their owner key.
func (i *interval) listMovedRows(held *merge.Record, isInTail bool) (generations []uint32, _ error) {
	if !isInTail || i.changesScope || i.rules == nil || i.rules.ByTable[i.table.ID] == nil || i.rules.ByTable[i.table.ID].Kind != scope.KindOwned {
		return nil, nil
	}
	rule, state := i.rules.ByTable[i.table.ID], i.view.GetState()
	stored, err := state.Get(kv.GetRowSpace(i.table.ID), held.BirthKey)
	if err != nil {
		return nil, err
	}
	earlier, err := undoTail(state, i.tail, i.table.ID, held.BirthKey, stored)
	if earlier == nil {
		return nil, err
	}
	for row := range held.IterateRows() {
		previous := rule.AppendReferences(nil, earlier.SelectRow(row.GetGeneration()))
		if row.IsVisible() && slices.ContainsFunc(rule.AppendReferences(nil, row), func(present scope.Reference) bool {
			return !slices.ContainsFunc(previous, func(other scope.Reference) bool { return bytes.Equal(other.Key, present.Key) })
		}) {
			generations = append(generations, row.GetGeneration())
		}
	}
	return generations, nil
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

// checkReplayedRows fails if record, the result of replaceRecord, shows a row that only the tail makes live, unless the tail has inserted it and the node
// showed it. Such a row has lost its deletion, or the values of its insert.
func (i *interval) checkReplayedRows(record *merge.Record) error {
	state := i.view.GetState()
	for row := range record.IterateRows() {
		if !row.IsShown() || slices.ContainsFunc(row.GetPresence(), func(version merge.Version) bool { return !i.tail[version.Dot.Epoch].Contains(version.Dot) }) {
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
			return fmt.Errorf("%w, and it evicts a row of table %s that they need", ErrUploadFirst, i.table.Name)
		}
	}
	return nil
}
