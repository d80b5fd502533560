package repair

import (
	"cmp"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/recovery/evidence"
	"meshdb/internal/storage/derive"
)

// A store that does not open has no order of its stored states. For a row that lacks values in the target, the state with the highest clock
// stands for the last. A wrong choice is harmless: a record names its versions, and a restore compares a deleted row's with the checksum of the deletion.

// lastState is the latest stored state of a row so far.
type lastState struct {
	clock causal.Clock
	// encoded is nil if part of the state is stored elsewhere.
	encoded []byte
	// isMarker is true if the damaged store had collected the row too.
	isMarker bool
}

func (s *lastState) addState(state *merge.Record, hasRecords bool) {
	clock, isComplete := causal.Clock(0), !state.History.HasArchive || len(state.GetPresence()) > 0 && !state.HasDeletion()
	for _, version := range state.Versions {
		clock, isComplete = max(clock, version.Clock), isComplete && version.Value != nil
	}
	if s.isMarker = s.isMarker || state.HasDeletion() && !hasRecords; !isComplete && clock > s.clock {
		s.clock, s.encoded = clock, nil
	} else if isComplete {
		if encoded := state.Append(nil); cmp.Or(cmp.Compare(clock, s.clock), cmp.Compare(len(encoded), len(s.encoded))) > 0 {
			s.clock, s.encoded = clock, encoded
		}
	}
}

// restoreLastStates is restoreTable for the target's rows that are deleted or lack a superseded value, from the files of a store that does not open.
func (r *historyRestoration) restoreLastStates() error {
	target := r.target.AcquireView()
	defer target.Release()
	states := map[derive.RowID]*lastState{}
	for table := range target.GetCatalog().Tables {
		err := target.ScanRows(table, func(key []byte, row *merge.Record) error {
			records, err := merge.DecodeHistory(nil, row.History.Append(nil))
			if row.HasDeletion() || slices.ContainsFunc(records, func(record merge.Supersession) bool {
				return countValues([]merge.Supersession{record}) < len(record.Versions)
			}) {
				states[derive.RowID{Table: table, Key: string(key)}] = new(lastState)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	err := evidence.ScanRows(r.ctx, r.damaged, func(id derive.RowID, state *merge.Record, _ []merge.Version, records []merge.Supersession) {
		if last := states[id]; last != nil && state != nil {
			last.addState(state, len(records) > 0)
		}
	}, nil)
	if err != nil {
		return err
	}
	h := historyJoin{historyRestoration: r, sourceSet: r.evidence.GetMentionedCoverage(), targetSet: r.target.getCoverage()}
	restored, readers := map[commit.TableID]map[string]*merge.Record{}, target.NewRowReaders()
	defer readers.Close()
	for id, last := range states {
		var stored merge.Record
		if last.isMarker {
			continue
		} else if last.encoded == nil || stored.Decode(last.encoded) != nil {
			r.unreadableRows[id] = true
			continue
		}
		records, _ := merge.DecodeHistory(nil, stored.History.Append(nil)) // ScanRows has decoded them
		row, err := readers.GetRow(id.Table, []byte(id.Key))
		if err != nil {
			return err
		}
		joined, err := h.joinHistory(&stored, records, readers.GetReader(id.Table), []byte(id.Key), row)
		if err = selectResourceError(err); err != nil {
			return err
		} else if joined != nil {
			if restored[id.Table] == nil {
				restored[id.Table] = map[string]*merge.Record{}
			}
			restored[id.Table][id.Key] = joined
		}
	}
	for table, rows := range restored {
		if err := h.target.writeRows(table, rows); err != nil {
			return err
		}
	}
	return nil
}
