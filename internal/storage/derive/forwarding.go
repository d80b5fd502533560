package derive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// This file maintains each merge.Forwarding. The fold of the records reports the claims of the changed rows on other keys. A second
// fold, in the order of those keys, decides which row each shows, and derives its index entries and hidden duplicates.

// ErrBrokenForwarding reports a stored merge.Forwarding that disagrees with the versions of its rows.
var ErrBrokenForwarding = errors.New("a key is forwarded to a row that does not have it")

// A claim change is keyed by the present key, the birth key and the generation (4 bytes). Its value is the length of the present key
// and whether the row has the claim afterwards. A change without a birth key only makes the second fold visit the key.
func addClaimChange(changes *kv.Run, claim keyClaim, birthKey []byte, isHeld bool) {
	encoded := uint64(len(claim.presentKey)) << 1
	if isHeld {
		encoded |= 1
	}
	changes.Add(binary.BigEndian.AppendUint32(slices.Concat(claim.presentKey, birthKey), claim.generation), binary.AppendUvarint(nil, encoded))
}

func decodeClaimChange(changes *kv.Run, entry kv.Entry) (claim keyClaim, birthKey []byte, isHeld bool) {
	key, encoded := changes.GetKey(entry), new(wire.NewReader(changes.GetValue(entry))).ReadUvarint()
	end := len(key) - generationBytes
	return keyClaim{key[:encoded>>1], binary.BigEndian.Uint32(key[end:])}, key[encoded>>1 : end], encoded&1 != 0
}

// reportClaims records the keys whose holders the edit of the record at key can have changed. A record can have any number of moved
// rows, so it omits those that the edit has not changed.
func (f *RowUpdater) reportClaims(key []byte) {
	for _, claim := range f.before.claims {
		if !claim.isListed(f.after.claims) {
			addClaimChange(&f.output.claims, claim.keyClaim, key, false)
		}
	}
	for _, claim := range f.after.claims {
		if !claim.isListed(f.before.claims) {
			addClaimChange(&f.output.claims, claim.keyClaim, key, true)
		}
	}
	if f.row.Forwarding != nil {
		addClaimChange(&f.output.claims, keyClaim{presentKey: key}, nil, false)
	}
}

// combineClaims yields the sorted claim changes in outputs for each table.
func combineClaims(outputs []foldOutput) iter.Seq2[*schema.Table, *kv.Run] {
	claims := map[*schema.Table][]*kv.Run{}
	for index := range outputs {
		if output := &outputs[index]; len(output.claims.Entries) > 0 {
			claims[output.table] = append(claims[output.table], &output.claims)
		}
	}
	return func(yield func(*schema.Table, *kv.Run) bool) {
		for _, table := range slices.SortedFunc(maps.Keys(claims), compareTableIDs) {
			if !yield(table, kv.CombineRuns(claims[table]...)) {
				return
			}
		}
	}
}

func compareTableIDs(left, right *schema.Table) int { return cmp.Compare(left.ID, right.ID) }

// planForwarding returns the tasks of the second fold for the claims in outputs, which a fold of original has produced.
func planForwarding(original State, outputs []foldOutput) (tasks []FoldTask) {
	for table, changes := range combineClaims(outputs) {
		tasks = append(tasks, planTableForwarding(original, table, changes, groupByPresentKey(changes))...)
	}
	return tasks
}

func planTableForwarding(original State, table *schema.Table, changes *kv.Run, allGroups [][]kv.Entry) (tasks []FoldTask) {
	for groups := range slices.Chunk(allGroups, FoldTaskOperationCount) {
		tasks = append(tasks, FoldTask{Table: table, tableOperationCount: len(changes.Entries), chargedCount: len(groups), Run: func(updater *RowUpdater) (err error) {
			before, after := newRowFinder(original, table, len(changes.Entries)), newRowFinder(updater.base, table, len(changes.Entries))
			defer kv.CloseCursor(before.Cursor, &err)
			defer kv.CloseCursor(after.Cursor, &err)
			for index := 0; index < len(groups) && err == nil; index++ {
				err = updater.updateForwarding(before, after, changes, groups[index])
			}
			return err
		}})
	}
	return tasks
}

func groupByPresentKey(changes *kv.Run) (groups [][]kv.Entry) {
	var presentKey []byte
	for index, entry := range changes.Entries {
		if claim, _, _ := decodeClaimChange(changes, entry); !bytes.Equal(claim.presentKey, presentKey) {
			presentKey, groups = claim.presentKey, append(groups, changes.Entries[index:index])
		}
		last := &groups[len(groups)-1]
		*last = (*last)[:len(*last)+1]
	}
	return groups
}

// updateForwarding applies the claim changes of one key. before and after read the records around the first fold.
func (f *RowUpdater) updateForwarding(before, after *rowFinder, changes *kv.Run, group []kv.Entry) error {
	first, _, _ := decodeClaimChange(changes, group[0])
	key := first.presentKey
	stored := f.rows.Lookup(key)
	record, err := after.decodeRecord(key, stored)
	if err != nil {
		return err
	}
	previous := record.Forwarding.ListHolders()
	claimants := slices.Clone(previous)
	for _, entry := range group {
		claim, birthKey, isHeld := decodeClaimChange(changes, entry)
		id := merge.RowID{Key: string(birthKey), Generation: claim.generation}
		if claimants = slices.DeleteFunc(claimants, func(other merge.RowID) bool { return other == id }); isHeld {
			claimants = append(claimants, id)
		}
	}
	holders, forwarding, err := after.rankHolders(record, claimants)
	if err != nil {
		return err
	}
	// Without a forwarding, the first fold has derived the entries of the resident row.
	shownBefore, shownAfter := record.SelectResidentRow(), (*merge.Row)(nil)
	if len(previous) > 0 {
		if shownBefore, err = before.loadHolder(key, previous[0]); err != nil {
			return err
		}
	}
	if len(holders) > 0 {
		shownAfter = holders[0].Row
	}
	if !bytes.Equal(forwarding, record.Forwarding) {
		f.writeForwarding(key, stored, forwarding)
	}
	current := forwarding.ListHolders()
	f.base.SideEffects.addClaims(f.Table.ID, key, previous, current)
	f.deriveHiddenDuplicates(key, previous, current)
	return f.deriveKeyChange(key, shownBefore, shownAfter)
}

func (f *RowUpdater) writeForwarding(key, stored []byte, forwarding merge.Forwarding) {
	if f.observer != nil {
		f.observer.ObserveRecord(key, nil, nil, false)
	}
	_, record := merge.SplitForwarding(stored)
	encoded := forwarding.Wrap(record)
	f.runs[rowRun].Add(key, encoded)
	f.output.counts.addEncoding(stored, -1)
	f.output.counts.addEncoding(encoded, 1)
}

// deriveKeyChange records the index changes for a key that shows the row after instead of before. Either can be nil.
func (f *RowUpdater) deriveKeyChange(key []byte, before, after *merge.Row) error {
	if err := errors.Join(f.projectShownRow(&f.before, before), f.projectShownRow(&f.after, after)); err != nil {
		return kv.MarkCorrupt(err)
	}
	f.deriveIndexChanges(key, &f.before.resident, &f.after.resident)
	return nil
}

func (f *RowUpdater) projectShownRow(state *recordState, row *merge.Row) error {
	if f.setIndexedRow(&state.resident, nil, nil); row == nil {
		return nil
	}
	values, err := state.projection.GetValues(f.Table, row.BirthKey, row)
	f.setIndexedRow(&state.resident, row, values)
	return err
}

// deriveHiddenDuplicates records the conflicts of the holders of key, except the first.
func (f *RowUpdater) deriveHiddenDuplicates(key []byte, before, after []merge.RowID) {
	conflict := merge.Conflict{Kind: merge.ConflictUnique, Subject: uint64(f.Table.Primary.ID)}
	for index := 1; index < len(before); index++ {
		conflictKey, _ := encodeRowConflict(rowConflict{Conflict: conflict, generation: before[index].Generation}, key, []byte(before[index].Key))
		f.output.conflicts.obsolete.Add(conflictKey, nil)
	}
	for index := 1; index < len(after) && f.Table.Drop == nil; index++ {
		f.output.conflicts.required.Add(encodeRowConflict(rowConflict{Conflict: conflict, generation: after[index].Generation}, key, []byte(after[index].Key)))
	}
}

// deriveForwardedKey is deriveRow for the stored forwarding of f.row.
func (f *RowUpdater) deriveForwardedKey(key []byte) error {
	holders := f.row.Forwarding.ListHolders()
	shown, err := (&rowFinder{Cursor: f.rows, source: f.base, table: f.Table}).loadHolder(key, holders[0])
	if err != nil {
		return err
	}
	f.deriveHiddenDuplicates(key, nil, holders)
	return f.deriveKeyChange(key, nil, shown)
}

// ComputeForwarding returns the writes that make each merge.Forwarding of table agree with the versions of its rows. They change no
// index, conflict or count, so RebuildTable must follow any.
func ComputeForwarding(base State, table *schema.Table) (_ Delta, err error) {
	var claims, writes kv.Run
	var record merge.Record
	err = base.ScanPrefix(kv.GetRowSpace(table.ID), nil, func(key, stored []byte) error {
		if !merge.HasMarksEncoding(stored) {
			return nil
		} else if err := DecodeRow(&record, &base, table.ID, key, stored, SelectNoValues); err != nil {
			return err
		} else if record.Forwarding != nil {
			addClaimChange(&claims, keyClaim{presentKey: key}, nil, false)
		}
		for row := range record.IterateRows() {
			if row.IsVisible() && !record.IsResident(row) {
				addClaimChange(&claims, keyClaim{row.GetKey(key), row.GetGeneration()}, key, true)
			}
		}
		return nil
	})
	if err != nil {
		return Delta{}, err
	}
	rows, sorted := newRowFinder(base, table, len(claims.Entries)), kv.CombineRuns(&claims)
	defer kv.CloseCursor(rows.Cursor, &err)
	for _, group := range groupByPresentKey(sorted) {
		var key []byte
		var claimants []merge.RowID
		for _, entry := range group {
			claim, birthKey, isHeld := decodeClaimChange(sorted, entry)
			if key = claim.presentKey; isHeld {
				claimants = append(claimants, merge.RowID{Key: string(birthKey), Generation: claim.generation})
			}
		}
		stored := bytes.Clone(rows.Cursor.Lookup(key))
		record, err := rows.decodeRecord(key, stored)
		if err != nil {
			return Delta{}, err
		}
		_, forwarding, err := rows.rankHolders(record, claimants)
		if err != nil {
			return Delta{}, err
		} else if previous, encoded := merge.SplitForwarding(stored); !bytes.Equal(forwarding, previous) {
			writes.Add(key, forwarding.Wrap(encoded))
		}
	}
	layer := kv.Layer{}
	layer.AddRun(kv.GetRowSpace(table.ID), &writes)
	return Delta{Writes: layer, After: base.withLayer(layer)}, nil
}

// FindShownRow returns the ID of the row that table shows under presentKey, which is that of an index entry.
func (s State) FindShownRow(table commit.TableID, presentKey []byte) (merge.RowID, error) {
	if s.Counts[table].Marked == 0 {
		return merge.RowID{Key: string(presentKey)}, nil
	}
	var record merge.Record
	if err := s.ReadPresence(&record, table, presentKey); err != nil || record.Forwarding == nil {
		return merge.RowID{Key: string(presentKey), Generation: record.GetGeneration()}, err
	}
	birthKey, generation := record.Forwarding.GetShownRow()
	return merge.RowID{Key: string(birthKey), Generation: generation}, nil
}

// IsRowShown reports whether row, which s stores in table, is visible and no hidden duplicate.
func (s State) IsRowShown(table commit.TableID, row *merge.Row) (bool, error) {
	if counts := s.Counts[table]; !row.IsVisible() || counts.Forwarded == 0 || counts.Conflicts == 0 {
		return row.IsVisible(), nil
	}
	shown, err := s.FindShownRow(table, row.GetKey(row.BirthKey))
	return shown == row.GetID(), err
}
