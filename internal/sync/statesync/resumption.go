package statesync

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/sync/snapshot"
)

// This file chooses the staged parts that a request asks a peer to continue.

// stagedManifests has the manifest of each staged snapshot in which it is complete, without the schema and settings.
type stagedManifests map[snapshot.ID]*snapshot.Manifest

func (m stagedManifests) getManifest(id snapshot.ID) (*snapshot.Manifest, error) {
	if m[id] == nil {
		return nil, fmt.Errorf("%w: part %s is not staged", snapshot.ErrInvalid, id)
	}
	return m[id], nil
}

// readManifestsLocked calls visit, if not nil, for each part that has a manifest, while its file is open.
func (r *Replica) readManifestsLocked(visit func(*stagedPart)) stagedManifests {
	manifests := stagedManifests{}
	for _, staged := range r.staging.snapshots {
		part, err := r.openPart(staged.ID, nil)
		if err == nil {
			manifests[staged.ID], part.manifest.Schema, part.manifest.Settings = part.manifest, nil, nil
		}
		if err == nil && visit != nil {
			visit(part)
		}
		stagedParts{part}.close()
	}
	return manifests
}

// resumption is a chain of parts that a sender can continue.
type resumption struct {
	// parts omits each part whose rows a later one covers, so their last rows descend.
	parts     []snapshot.Part
	byteCount int64
}

// ListSnapshotParts returns, for snapshot.Request, the parts of the interrupted transfer that has advanced furthest among those
// that sender can continue.
func (r *Replica) ListSnapshotParts(sender snapshot.Sender) []snapshot.Part {
	r.staging.mutex.Lock()
	defer r.staging.mutex.Unlock()
	described, byteCounts := map[snapshot.ID]snapshot.Part{}, map[snapshot.ID]int64{}
	manifests := r.readManifestsLocked(func(part *stagedPart) {
		if !slices.ContainsFunc(part.manifest.GetVector(), func(dot causal.Dot) bool { return !sender.Coverage.Covers(dot) }) {
			description := part.describe()
			described[description.ID], byteCounts[description.ID] = description, part.staged.byteCount
		}
	})
	var best *resumption
	for _, staged := range r.staging.snapshots {
		chain, err := listChain(staged.ID, manifests.getManifest)
		if err != nil {
			continue
		}
		chain[len(chain)-1].LastRow = described[staged.ID].LastRow
		if next := newResumption(chain, described, byteCounts); next != nil && (best == nil || next.compareProgress(best, sender) > 0) {
			best = next
		}
	}
	if best == nil {
		return nil
	}
	// Without a part in the middle, the sender uses the older commit set of the first for those rows.
	return slices.Delete(best.parts, 1, 1+max(0, len(best.parts)-snapshot.MaxPartCount))
}

// newResumption returns nil if a part of chain is not described, or lacks rows. A part ends where its continuation started,
// even if more of it has arrived since.
func newResumption(chain []snapshot.PartEnd, described map[snapshot.ID]snapshot.Part, byteCounts map[snapshot.ID]int64) *resumption {
	result := new(resumption)
	for _, end := range chain {
		part := described[end.ID]
		if part.LastRow.Key == nil || part.ParentTables.CompareRows(part.LastRow, end.LastRow) < 0 {
			return nil
		}
		part.LastRow = end.LastRow
		isCovered := func(older snapshot.Part) bool { return part.ParentTables.CompareRows(older.LastRow, part.LastRow) <= 0 }
		result.parts, result.byteCount = append(slices.DeleteFunc(result.parts, isCovered), part), result.byteCount+byteCounts[end.ID]
	}
	return result
}

// compareProgress orders two resumptions by how much of a transfer from sender they save.
func (r *resumption) compareProgress(other *resumption, sender snapshot.Sender) int {
	left, right := r.parts[0], other.parts[0]
	switch {
	case left.ID.GetTransferID() == right.ID.GetTransferID():
		return cmp.Or(left.ParentTables.CompareRows(left.LastRow, right.LastRow), cmp.Compare(r.byteCount, other.byteCount))
	case !sender.HasPendingHistory || left.LacksRowHistory == right.LacksRowHistory:
		return cmp.Compare(r.byteCount, other.byteCount)
	case left.LacksRowHistory: // a sender whose rows lack history can continue only such a transfer
		return 1
	default:
		return -1
	}
}

// describe reads the part to the end of its last whole frame.
func (p *stagedPart) describe() snapshot.Part {
	described := snapshot.Part{
		ID: p.staged.ID, Vector: p.manifest.GetVector(), ParentTables: p.manifest.ParentTables, LacksRowHistory: p.manifest.Deferral == snapshot.DeferRowHistory,
	}
	for block, _ := p.peekBlock(); block != nil; block, _ = p.peekBlock() {
		described.LastRow = snapshot.RowPosition{Table: block.Table, Key: bytes.Clone(block.LastKey)}
		p.finishBlock()
	}
	return described
}

// discardBrokenTransfers discards the transfers with a snapshot that no join accepts: a crash interrupted DiscardSnapshot, or
// a continuation does not prove that it covers all rows.
func (r *Replica) discardBrokenTransfers() (err error) {
	r.staging.mutex.Lock()
	defer r.staging.mutex.Unlock()
	manifests := r.readManifestsLocked(nil)
	for id := range manifests {
		if _, chainErr := listChain(id, manifests.getManifest); chainErr != nil {
			err = errors.Join(err, r.discardSnapshotLocked(id))
		}
	}
	return err
}
