package repair

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/recovery/evidence"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
)

// A scoped store has only the surviving versions that another node's commit wrote in the scope. If the servers have lost that commit, these are
// written again without superseding any version that the server has. The rest of the commit can be missing, as the copy that preceded a deletion,
// so each value that they replace stays in a conflict.

// lostRows describes the records with current versions of commits that the peer lacks.
type lostRows struct {
	// repeatedCommits holds the commits of which another node's repair has written a version again.
	repeatedCommits map[causal.Dot]bool
	records         map[derive.RowID]*lostRecord
	// base has commits that the damaged store's last download included.
	base causal.Coverage
}

type lostRecord struct {
	versions []lostVersion
	// origins has that of each of the record's versions. It is nil if the download withheld some.
	origins map[versionOrigin]bool
	// ownVersions has the writes to the record by the node's own commits that the peer lacks.
	ownVersions []merge.Version
}

type versionOrigin struct {
	column     commit.ColumnID
	generation uint32
	origin     causal.Dot
}

func getVersionOrigin(version *merge.Version) versionOrigin {
	return versionOrigin{version.Column, version.Generation, version.GetOrigin()}
}

type lostVersion struct {
	reference commit.Reference
	// isShown is true for the highest version of a row's column.
	isShown bool
}

// findLostRows reads the open clone. The files alone would also yield versions that a later download removed.
func (r *storeRepair) findLostRows() (err error) {
	view := r.target.AcquireView()
	defer view.Release()
	r.lostRows.records, r.lostRows.repeatedCommits = map[derive.RowID]*lostRecord{}, map[causal.Dot]bool{}
	r.lostRows.base, err = view.GetNamedBaseCommits()
	for table := range view.GetCatalog().Tables {
		err = errors.Join(err, view.ScanRows(table, func(key []byte, record *merge.Record) error {
			lost := &lostRecord{versions: listLostVersions(record, r.evidence.ScopeBase)}
			if lost.versions == nil {
				return nil
			}
			r.lostRows.records[derive.RowID{Table: table, Key: string(key)}] = lost
			if record.ListVerdictGenerations(merge.VerdictPartial) == nil && record.ListVerdictGenerations(merge.VerdictOutside) == nil {
				lost.origins = map[versionOrigin]bool{}
				for index := range record.Versions {
					lost.origins[getVersionOrigin(&record.Versions[index])] = true
				}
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
			if lost := r.lostRows.records[id]; lost != nil && r.evidence.IsOwnEpoch(dot.Epoch) {
				for reference := range operation.Supersedes {
					lost.versions = append(lost.versions, lostVersion{reference: reference})
				}
				for reference, write := range operation.Writes {
					lost.ownVersions = append(lost.ownVersions, toVersion(reference, write))
				}
			}
		}
	}
	for dot, read := range r.evidence.Commits {
		isForeign := !r.evidence.IsOwnEpoch(dot.Epoch)
		for id, operation := range read.Operations {
			stored, err := readers.GetRow(id.Table, []byte(id.Key))
			if err != nil {
				return err
			}
			lost := cmp.Or(r.lostRows.records[id], new(lostRecord))
			if isForeign {
				r.restrictForeignOperation(operation, &read.Header, lost.versions, stored)
			} else if r.lostRows.base.Covers(dot) {
				r.demoteUndoneWrites(operation, &read.Header, stored)
			}
			if r.supersedeReplacedVersions(operation, view.GetCatalog().Tables[id.Table], lost, stored); isForeign && len(operation.Writes) == 0 {
				delete(read.Operations, id)
			}
		}
		if !isForeign {
			continue
		} else if read.Header.Schema, read.Header.Settings = nil, nil; len(read.Operations) == 0 {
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
		isRepeated := index >= 0 && slices.ContainsFunc(stored.Versions, func(version merge.Version) bool { return isSalvagedWith(&version, &write, header) })
		if isRepeated {
			r.lostRows.repeatedCommits[header.Dot] = true
		}
		if index < 0 || isRepeated || isUndoneLater(stored, &write, header) {
			delete(operation.Writes, reference)
			continue
		}
		switch {
		case write.Value.IsReference() && !r.target.GetValues().Has(store.LazyValue{Reference: write.Value.GetReference()}.GetKey()):
			write.Priority = commit.Pending // the server's value stays readable
		case r.precedesReturn(&write, header, stored):
			write.Priority = commit.Pending
		case lost[index].isShown && write.Priority == commit.Derived:
			write.Priority, write.IsPriorValue = commit.Direct, false // it must outrank the version that it had superseded
		}
		operation.Writes[reference] = write
	}
}

// demoteUndoneWrites keeps the writes of operation from outranking their reverts, which another node's repair has repeated in stored. header is of an
// uploaded commit of this node.
func (r *storeRepair) demoteUndoneWrites(operation *evidence.Operation, header *commit.Header, stored *merge.Record) {
	for reference, write := range operation.Writes {
		if isUndoneLater(stored, &write, header) {
			delete(operation.Writes, reference) // the policy max would show it even if it were pending
		} else if r.precedesReturn(&write, header, stored) {
			write.Priority = commit.Pending
			operation.Writes[reference] = write
		}
	}
}

// isUndoneLater reports whether a version of stored undoes write, of the commit with header. An earlier one does not count, since write can undo that in turn.
func isUndoneLater(stored *merge.Record, write *commit.Write, header *commit.Header) bool {
	later := merge.Record{Versions: slices.DeleteFunc(slices.Clone(stored.Versions), func(version merge.Version) bool { return version.Clock <= header.Clock })}
	return later.HasUndone(write.Column, cmp.Or(write.Origin, header.Dot))
}

// precedesReturn reports whether write, of the commit with header, deletes a row of stored that a later revert or resolution has returned. That
// has probably undone this deletion, but nothing records it.
func (r *storeRepair) precedesReturn(write *commit.Write, header *commit.Header, stored *merge.Record) bool {
	written := merge.Version{Value: write.Value}
	return write.Column == commit.PresenceColumn && written.IsDeletion() && slices.ContainsFunc(stored.GetPresence(), func(version merge.Version) bool {
		return version.Generation == write.Generation && version.Kind != commit.KindWrite && !version.IsDeletion() && version.Priority != commit.Pending &&
			version.Clock > header.Clock && !r.lostRows.base.Covers(version.Dot)
	})
}

// supersedeReplacedVersions makes operation supersede the versions that the damaged store's base included and its record no longer had, where they
// would outrank it: a value under the policy max, and the deletion of a row that it returns. They are in stored, or of the node's own commits. table can be nil.
func (r *storeRepair) supersedeReplacedVersions(operation *evidence.Operation, table *schema.Table, lost *lostRecord, stored *merge.Record) {
	if table == nil || lost.origins == nil {
		return
	}
	for reference, write := range operation.Writes {
		written, column := toVersion(reference, write), merge.FindColumn(table, write.Column)
		isReturn := write.Column == commit.PresenceColumn && !written.IsDeletion() && !write.Origin.IsZero() && lost.origins[getVersionOrigin(&written)]
		if !isReturn && (column == nil || column.Policy != schema.PolicyMax) || write.Priority == commit.Pending {
			continue
		}
		candidates := stored.GetRegister(write.Column)
		if !r.evidence.IsOwnEpoch(reference.ID.Dot.Epoch) { // an own commit names what it has superseded
			candidates = slices.Concat(candidates, lost.ownVersions)
		}
		for _, version := range candidates {
			isSalvagedCopy := version.Kind == commit.KindWrite && r.lostRows.base.Covers(version.GetOrigin())
			if version.Column == write.Column && version.Generation == write.Generation && (!isReturn || version.IsDeletion()) &&
				(isSalvagedCopy || r.lostRows.base.Covers(version.Dot)) && !lost.origins[getVersionOrigin(&version)] {
				operation.Supersedes[version.GetReference()] = true
			}
		}
	}
}

func toVersion(reference commit.Reference, write commit.Write) merge.Version {
	return merge.Version{Column: write.Column, Stamp: merge.Stamp{Dot: reference.ID.Dot}, Ordinal: reference.ID.Ordinal, Priority: write.Priority, Value: write.Value, Annotation: write.Annotation}
}

// isSalvagedWith reports whether stored shows that a repair has repeated write, of the commit with header, or a later state of its record.
func isSalvagedWith(stored *merge.Version, write *commit.Write, header *commit.Header) bool {
	return stored.Origin.Epoch == header.Dot.Epoch && stored.Origin.Sequence >= header.Dot.Sequence ||
		!write.Origin.IsZero() && stored.GetOrigin() == write.Origin && stored.Column == write.Column &&
			stored.Generation == write.Generation && stored.Clock >= header.Clock && bytes.Equal(stored.Value, write.Value)
}

// findSalvagedVersion returns the version of stored that a repair has written in place of the one with reference, or nil. operation supersedes that one.
// A REPLACE writes the presence of two rows, so the version must be of a row that operation writes.
func findSalvagedVersion(stored *merge.Record, reference commit.Reference, operation *evidence.Operation) *merge.Version {
	writes := slices.Collect(maps.Values(operation.Writes))
	for index, version := range stored.Versions {
		if version.Column == reference.Column && version.Origin == reference.ID.Dot && version.Dot != version.Origin &&
			slices.ContainsFunc(writes, func(write commit.Write) bool { return write.Generation == version.Generation }) {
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
