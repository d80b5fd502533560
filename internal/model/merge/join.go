package merge

import (
	"errors"
	"slices"

	"meshdb/internal/model/causal"
)

// ErrInvalidDelta reports a RowDelta that does not match the commit sets of the join.
var ErrInvalidDelta = errors.New("a row version is outside the sender's commit set, repeated, or lacks its value")

// RowDelta is what a peer needs of a row in order to join it, given a base: a commit set that the peer
// holds. A version that the base covers has only its column and ID, since the peer has seen the rest.
type RowDelta struct {
	// Versions lists all of the row's versions, ordered by column.
	Versions []Version
	// History lists the retained supersessions that the base does not cover.
	History []Supersession
}

// HasVersionOutside reports whether any commit outside base changed the row. Every operation adds a
// version, and only a later operation removes it.
func (r *Record) HasVersionOutside(base causal.Coverer) bool {
	for index := range r.Versions {
		if dot := r.Versions[index].Dot; (index == 0 || dot != r.Versions[index-1].Dot) && !base.Covers(dot) {
			return true
		}
	}
	return false
}

// Extract sets d to the delta of row, which it aliases. The row's whole history is inline.
func (d *RowDelta) Extract(row *Record, base causal.Coverer) (err error) {
	d.Versions = append(d.Versions[:0], row.Versions...)
	omitCovered(d.Versions, base)
	d.History, err = DecodeHistory(d.History[:0], row.History.stored)
	if row.HasDeletion() {
		d.History = appendInferredRecords(d.History, row, func(dot causal.Dot) bool { return !base.Covers(dot) }, isOverwrittenUnrecorded)
	}
	d.History = slices.DeleteFunc(d.History, func(record Supersession) bool { return base.Covers(record.By.Dot) })
	for _, record := range d.History {
		omitCovered(record.Versions, base)
	}
	return err
}

func omitCovered(versions []Version, base causal.Coverer) {
	for index := range versions {
		if version := &versions[index]; base.Covers(version.Dot) {
			*version = Version{Stamp: Stamp{Dot: version.Dot}, Column: version.Column, Ordinal: version.Ordinal}
		}
	}
}

// Join gives r, which is the row under the commit set localSet, its versions under the union of localSet
// and remoteSet. delta is the row under remoteSet, extracted for a subset of localSet; Join modifies it.
//
// A side that has applied a version's commit and does not hold the version has superseded it. A version
// therefore stays if both sides hold it, or if the other side's commit set does not cover it.
func (r *Record) Join(delta *RowDelta, localSet, remoteSet causal.Coverer) error {
	return r.joinDelta(delta, localSet, remoteSet, new(Record), func(causal.Dot) bool { return false })
}

// joinDelta is Join. It adds the local versions that it removes to superseded, which is empty. isDeferred selects the
// commits whose records delta omits.
func (r *Record) joinDelta(delta *RowDelta, localSet, remoteSet causal.Coverer, superseded *Record, isDeferred func(causal.Dot) bool) error {
	remote := Record{Versions: delta.Versions}
	r.Versions = slices.DeleteFunc(r.Versions, func(version Version) bool {
		isSuperseded := remoteSet.Covers(version.Dot) && remote.findVersion(version.GetReference()) < 0
		if isSuperseded {
			superseded.Versions = append(superseded.Versions, version)
		}
		return isSuperseded
	})
	isNew := false
	for index := range remote.Versions {
		version := &remote.Versions[index]
		if index == 0 || version.Dot != remote.Versions[index-1].Dot {
			if isNew = !localSet.Covers(version.Dot); !remoteSet.Covers(version.Dot) {
				return ErrInvalidDelta
			}
		}
		if !isNew {
			continue
		}
		if version.Value == nil || index > 0 && version.Column == remote.Versions[index-1].Column && r.findVersion(version.GetReference()) >= 0 {
			return ErrInvalidDelta
		}
		r.AddVersion(*version)
	}
	if slices.ContainsFunc(delta.History, func(record Supersession) bool { return !remoteSet.Covers(record.By.Dot) }) {
		return ErrInvalidDelta
	}
	delta.History = slices.DeleteFunc(delta.History, func(record Supersession) bool { return localSet.Covers(record.By.Dot) })
	// The local versions that the join superseded have the values that the records omit.
	for _, record := range delta.History {
		for index := range record.Versions {
			if found := superseded.findVersion(record.Versions[index].GetReference()); found >= 0 {
				record.Versions[index] = superseded.Versions[found]
			}
		}
		r.History.Add(record)
	}
	if r.HasDeletion() {
		r.addInferredRecords(&remote, func(dot causal.Dot) bool { return !localSet.Covers(dot) && !isDeferred(dot) }, remoteSet)
	}
	if len(superseded.GetPresence()) > 0 || len(superseded.Versions) > 0 && r.HasDeletion() {
		r.keepLastValues(superseded.Versions, delta.History, func(dot causal.Dot) bool { return localSet.Covers(dot) || isDeferred(dot) })
	}
	return nil
}

// keepLastValues records the local values of a row whose deletion arrived without them, as a deletion
// marker does. The row can be restored on this node if they match the marker's checksum.
func (r *Record) keepLastValues(superseded []Version, records []Supersession, hasOwnRecord func(causal.Dot) bool) {
	superseded = slices.DeleteFunc(slices.Clone(superseded), func(local Version) bool {
		return slices.ContainsFunc(records, func(record Supersession) bool {
			return slices.ContainsFunc(record.Versions, func(remote Version) bool {
				return remote.Column == local.Column && remote.Generation == local.Generation && remote.Value != nil
			})
		})
	})
	presence := r.GetPresence()
	deletion := slices.IndexFunc(presence, func(version Version) bool {
		return version.isEffectiveDeletion() && !hasOwnRecord(version.Dot) &&
			!slices.ContainsFunc(records, func(record Supersession) bool { return record.By.Dot == version.Dot })
	})
	if deletion >= 0 && len(superseded) > 0 {
		r.History.Add(Supersession{By: Stamp{Dot: presence[deletion].Dot, Kind: presence[deletion].Kind}, Versions: superseded})
	}
}
