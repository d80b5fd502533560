package statesync

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/snapshot"
)

// stagedPart reads the rows of one staged snapshot of a transfer.
type stagedPart struct {
	chunkReader
	manifest *snapshot.Manifest
	index    int // in stagedParts
	// lastRow ends the rows that the part supplies. It is nil in the transfer's last snapshot.
	lastRow *snapshot.RowPosition
	// remoteSet is the sender's commit set, and joinedSet its union with the local one.
	remoteSet, joinedSet causal.Coverage

	frame   snapshot.Frame // without the blocks that are done
	block   *sharedBlock   // of frame.Blocks[0], once a step has needed it
	history historyFrames  // of the first row of frame.Blocks[0]
	// parentKeys caches parentIndex.loadKeys by table, until the part's last block.
	parentKeys map[commit.TableID]func() []commit.UUID
}

// stagedParts is the snapshots of a transfer, oldest first.
type stagedParts []*stagedPart

// openParts reads the manifests of a snapshot and of the parts that it continues. last, if not nil, replaces the
// snapshot's file. The caller closes the result, also after an error.
func (r *Replica) openParts(id snapshot.ID, last io.Reader) (parts stagedParts, err error) {
	transfer := id.GetTransferID()
	for part := (&stagedPart{chunkReader: chunkReader{file: last}}); len(parts) == 0 || id != (snapshot.ID{}); {
		if len(parts) > snapshot.MaxPartCount || id.GetTransferID() != transfer {
			return parts, fmt.Errorf("%w: part %s is of another transfer, or exceeds the limit of %d", snapshot.ErrInvalid, id, snapshot.MaxPartCount)
		}
		if part.file == nil {
			if part.file, err = r.GetOptions().FileSystem.Open(r.getSnapshotPath(id.String())); errors.Is(err, fs.ErrNotExist) {
				return parts, markInvalidSnapshot(err)
			} else if err != nil {
				return parts, err
			}
		}
		parts = slices.Insert(parts, 0, part)
		if part.manifest, err = part.decodeManifest(); err != nil {
			return parts, err
		}
		id, part = part.manifest.Previous, &stagedPart{lastRow: &part.manifest.PreviousLastRow}
	}
	for index, part := range parts {
		if part.index = index; !slices.Equal(part.manifest.ParentTables, parts[0].manifest.ParentTables) {
			return parts, fmt.Errorf("%w: the table order of part %s differs from that of the first part", snapshot.ErrInvalid, part.staged.ID)
		}
	}
	return parts, nil
}

func (parts stagedParts) close() {
	for _, part := range parts {
		if file, isOwned := part.file.(io.Closer); isOwned {
			_ = file.Close()
		}
	}
}

// peekBlock returns the part's first block that is not done, or nil after its rows.
func (p *stagedPart) peekBlock() (*snapshot.RowBlock, error) {
	for len(p.frame.Blocks) == 0 {
		if p.staged.IsComplete || len(p.frame.Segments) > 0 {
			return nil, nil
		}
		start := p.staged
		frame, err := p.decodeFrame()
		if err != nil {
			return nil, err
		}
		if !frame.IsHistory() {
			p.frame = *frame
		} else if p.history.count++; p.history.count == 1 {
			p.history.start = start
		}
	}
	return &p.frame.Blocks[0], nil
}

func (p *stagedPart) finishBlock() {
	if p.lastRow != nil && p.manifest.ParentTables.CompareRows(p.frame.Blocks[0].GetLastRow(), *p.lastRow) >= 0 {
		p.frame.Blocks, p.staged.IsComplete, p.parentKeys = p.frame.Blocks[:1], true, nil
	}
	p.frame.Blocks, p.block, p.history = p.frame.Blocks[1:], nil, historyFrames{}
}

// ListSnapshotParts returns the parts of the interrupted transfer that has advanced furthest, for snapshot.Request.
func (r *Replica) ListSnapshotParts() (best []snapshot.Part) {
	r.staging.mutex.Lock()
	defer r.staging.mutex.Unlock()
	described, bestBytes := map[snapshot.ID]snapshot.Part{}, int64(0)
	for _, staged := range r.staging.snapshots {
		parts, err := r.openParts(staged.ID, nil)
		var chain []snapshot.Part
		var byteCount int64
		for index := 0; err == nil && index < min(len(parts), snapshot.MaxPartCount); index++ {
			id := parts[index].staged.ID
			if _, isDescribed := described[id]; !isDescribed {
				described[id] = parts[index].describe()
			}
			if described[id].LastRow.Key == nil {
				break
			}
			chain, byteCount = append(chain, described[id]), byteCount+r.staging.getLocked(id).byteCount
		}
		if parts.close(); byteCount > bestBytes {
			best, bestBytes = chain, byteCount
		}
	}
	return best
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

// discardBrokenTransfers completes a DiscardSnapshot that a crash interrupted.
func (r *Replica) discardBrokenTransfers() (err error) {
	for _, staged := range r.ListStagedSnapshots() {
		parts, openErr := r.openParts(staged.ID, nil)
		if parts.close(); errors.Is(openErr, fs.ErrNotExist) {
			err = errors.Join(err, r.DiscardSnapshot(staged.ID))
		}
	}
	return err
}
