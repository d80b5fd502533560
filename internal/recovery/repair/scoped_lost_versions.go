package repair

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/recovery/evidence"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
)

// A scoped store has only the surviving versions that another node's commit wrote in the scope. If the servers have lost that commit, these are
// written again without superseding any version that the server has. The rest of the commit can be missing, as the copy that preceded a deletion,
// so each value that they replace stays in a conflict.

// lostRows has, for each record, the current versions of commits that the peer lacks. Their values are omitted.
type lostRows map[derive.RowID][]lostVersion

type lostVersion struct {
	reference commit.Reference
	// isShown is true for the highest version of a row's column.
	isShown bool
}

// findLostRows reads the open clone. The files alone would also yield versions that a later download removed.
func (r *storeRepair) findLostRows() (err error) {
	view := r.target.AcquireView()
	defer view.Release()
	r.lostRows = lostRows{}
	for table := range view.GetCatalog().Tables {
		err = errors.Join(err, view.ScanRows(table, func(key []byte, record *merge.Record) error {
			if lost := listLostVersions(record, r.evidence.ScopeBase); lost != nil {
				r.lostRows[derive.RowID{Table: table, Key: string(key)}] = lost
			}
			return nil
		}))
	}
	return err
}

// listLostVersions returns the versions of record that held does not cover. It omits the insert of a row outside the scope, which has no values here,
// and the marker of a separation, whose new row can be outside.
func listLostVersions(record *merge.Record, held causal.Coverage) (lost []lostVersion) {
	outsideGenerations := record.ListVerdictGenerations(merge.VerdictOutside)
	for index, version := range record.Versions {
		isDeletion := version.Column == commit.PresenceColumn && version.IsDeletion()
		if held.Covers(version.Dot) || version.Column == commit.SeparationColumn || !isDeletion && slices.Contains(outsideGenerations, version.Generation) {
			continue
		}
		isHighest := index == 0 || record.Versions[index-1].Column != version.Column || record.Versions[index-1].Generation != version.Generation
		lost = append(lost, lostVersion{version.GetReference(), isHighest && version.Column != commit.PresenceColumn && !version.Column.IsTermRegister()})
	}
	return lost
}

// restrictForeignCommits leaves, of other nodes' missing commits, the versions of lostRows and those that this node's commits superseded. It omits
// what another node's repair has written again.
func (r *storeRepair) restrictForeignCommits() error {
	view := r.target.AcquireView()
	defer view.Release()
	readers := view.NewRowReaders()
	defer readers.Close()
	for dot, read := range r.evidence.Commits {
		for id, operation := range read.Operations {
			if r.lostRows[id] != nil && r.evidence.IsOwnEpoch(dot.Epoch) {
				for reference := range operation.Supersedes {
					r.lostRows[id] = append(r.lostRows[id], lostVersion{reference: reference})
				}
			}
		}
	}
	for dot, read := range r.evidence.Commits {
		if r.evidence.IsOwnEpoch(dot.Epoch) {
			continue
		}
		for id, operation := range read.Operations {
			stored, err := readers.GetRow(id.Table, []byte(id.Key))
			if err != nil {
				return err
			}
			if r.restrictForeignOperation(operation, &read.Header, r.lostRows[id], stored); len(operation.Writes) == 0 {
				delete(read.Operations, id)
			}
		}
		if read.Header.Schema, read.Header.Settings = nil, nil; len(read.Operations) == 0 {
			delete(r.evidence.Commits, dot)
		}
	}
	return nil
}

// restrictForeignOperation changes operation, of the commit with header. stored is its record in the new download.
func (r *storeRepair) restrictForeignOperation(operation *evidence.Operation, header *commit.Header, lost []lostVersion, stored *merge.Record) {
	maps.DeleteFunc(operation.Supersedes, func(reference commit.Reference, _ bool) bool { return r.evidence.IsHeld(reference.ID.Dot) })
	for reference, write := range operation.Writes {
		index := slices.IndexFunc(lost, func(version lostVersion) bool { return version.reference == reference })
		if index < 0 || slices.ContainsFunc(stored.Versions, func(version merge.Version) bool { return isSalvagedWith(&version, &write, header) }) {
			delete(operation.Writes, reference)
			continue
		}
		if write.Value.IsReference() && !r.target.GetValues().Has(store.LazyValue{Reference: write.Value.GetReference()}.GetKey()) {
			write.Priority = commit.Pending // the server's value stays readable
		} else if lost[index].isShown && write.Priority == commit.Derived {
			write.Priority, write.IsPriorValue = commit.Direct, false // it must outrank the version that it had superseded
		}
		operation.Writes[reference] = write
		for _, lowered := range stored.ListLoweredVersions(&write) { // the policy would show it, without a conflict
			operation.Supersedes[lowered] = true
		}
	}
}

// isSalvagedWith reports whether stored shows that a repair has repeated write, of the commit with header, or a later state of its record.
func isSalvagedWith(stored *merge.Version, write *commit.Write, header *commit.Header) bool {
	return stored.Origin.Epoch == header.Dot.Epoch && stored.Origin.Sequence >= header.Dot.Sequence ||
		!write.Origin.IsZero() && stored.GetOrigin() == write.Origin && stored.Column == write.Column &&
			stored.Generation == write.Generation && stored.Clock >= header.Clock && bytes.Equal(stored.Value, write.Value)
}

// findSalvagedVersion returns the version of stored that a repair has written in place of the one with reference, or nil.
func findSalvagedVersion(stored *merge.Record, reference commit.Reference) *merge.Version {
	for index, version := range stored.Versions {
		if version.Column == reference.Column && version.Origin == reference.ID.Dot && version.Dot != version.Origin {
			return &stored.Versions[index]
		}
	}
	return nil
}

// listOtherCopies returns the versions of stored that other nodes' repairs have written for the same write as the rewritten version with reference.
func (r *rewriter) listOtherCopies(stored *merge.Record, reference commit.Reference) (copies []commit.Reference) {
	register := stored.GetRegister(reference.Column)
	index := slices.IndexFunc(register, func(version merge.Version) bool { return version.GetReference() == reference })
	if r.evidence.ScopeBase == nil || index < 0 || register[index].Origin.IsZero() || r.evidence.IsHeld(reference.ID.Dot) {
		return nil
	}
	for _, version := range register {
		if own := &register[index]; version.Dot != own.Dot && version.Origin == own.Origin && version.Generation == own.Generation && bytes.Equal(version.Value, own.Value) {
			copies = append(copies, version.GetReference())
		}
	}
	return copies
}
