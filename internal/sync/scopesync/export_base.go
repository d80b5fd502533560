package scopesync

import (
	"bytes"
	"fmt"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/scoping"
)

// startFromBase starts the download from one scoped node to another.
func (e *Exporter) startFromBase(scopeName string, request Request) (*Download, error) {
	view := e.store.AcquireView()
	defer view.Release()
	base := view.GetScope()
	if base == nil || base.Name != scopeName {
		return nil, fmt.Errorf("%w %q: this node does not hold it", scope.ErrUnknownScope, scopeName)
	} else if request.Base.CommitCount > 0 && !request.IsBaseIncluded && !base.Cursor.Includes(request.Base.Cursor) {
		return nil, ErrBaseMissing
	}
	state, tail := view.GetState(), newRangeSet(view.ListTail())
	selectRecord := func(table commit.TableID, key, stored []byte) (*merge.Record, error) {
		return undoTail(state, tail, table, key, stored)
	}
	d := &Download{header: header{base: *base, isWhole: true}, recordSource: recordSource{view: view, known: view.SelectBase(), newSelector: func() recordSelector { return selectRecord }}}
	var keys keyRange
	for _, table := range derive.ListReplicatedTables(view.GetCatalog()) {
		err := state.ScanPrefix(kv.GetRowSpace(table.ID), nil, func(key, _ []byte) error {
			keys.changes = append(keys.changes, scoping.Change{RowID: derive.RowID{Table: table.ID, Key: string(key)}})
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	if err := e.encodeKeys(d, newKeyList(keys)); err != nil {
		return nil, err
	}
	view.Retain()
	return d, nil
}

func newRangeSet(ranges []causal.Range) commitlog.RangeSet {
	set := commitlog.RangeSet{}
	for _, commits := range ranges {
		set[commits.Epoch] = commits
	}
	return set
}

// undoTail returns the stored record as it is without the commits of tail, whose history it has, or nil if it is then empty.
func undoTail(state derive.State, tail commitlog.RangeSet, table commit.TableID, key, stored []byte) (*merge.Record, error) {
	var record merge.Record
	if err := derive.DecodeRow(&record, &state, table, key, stored, derive.SelectAllValues); err != nil {
		return nil, err
	}
	isOfTail := func(version merge.Version) bool { return tail[version.Dot.Epoch].Contains(version.Dot) }
	earlier := &merge.Record{BirthKey: key, Versions: slices.DeleteFunc(record.Versions, isOfTail), Verdicts: record.Verdicts}
	var err error
	if len(earlier.Versions) < len(record.Versions) { // every operation leaves a version
		err = derive.ScanRecords(state, table, key, &record, func(_ []byte, supersessions []merge.Supersession) error {
			for _, supersession := range supersessions {
				for _, version := range supersession.Versions {
					if tail[supersession.By.Dot.Epoch].Contains(supersession.By.Dot) && version.Value != nil && !isOfTail(version) {
						version.Value = bytes.Clone(version.Value)
						earlier.AddVersion(version)
					}
				}
			}
			return nil
		})
	}
	if err != nil || len(earlier.Versions) == 0 {
		return nil, err
	}
	return earlier, nil
}
