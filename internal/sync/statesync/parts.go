package statesync

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/sync/snapshot"
)

// stagedPart reads the rows of one staged snapshot of a transfer.
type stagedPart struct {
	chunkReader
	manifest *snapshot.Manifest
	index    int // in stagedParts
	// lastRow ends the rows that the part supplies. It is nil in the transfer's last snapshot.
	lastRow *snapshot.RowPosition
	// hasReachedLastRow is set once a block has ended exactly at lastRow.
	hasReachedLastRow bool
	// remoteSet is the sender's commit set, and joinedSet its union with the local one.
	remoteSet, joinedSet *causal.CommitSet
	// sharedSet is remoteSet for the commits that this node holds.
	sharedSet causal.Coverer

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
	chain, err := listChain(id, func(id snapshot.ID) (*snapshot.Manifest, error) {
		part, err := r.openPart(id, last)
		if parts, last = append(parts, part), nil; err == nil && len(parts) > 1 {
			part.manifest.Schema, part.manifest.Settings = nil, nil // the last snapshot repeats them
		}
		return part.manifest, err
	})
	slices.Reverse(parts)
	for index := range chain {
		if parts[index].index = index; index < len(chain)-1 {
			parts[index].lastRow = &chain[index].LastRow
		}
	}
	return parts, err
}

// openPart reads the manifest of a snapshot from file or, if that is nil, from its staged file. The caller closes the
// result, also after an error.
func (r *Replica) openPart(id snapshot.ID, file io.Reader) (part *stagedPart, err error) {
	part = &stagedPart{chunkReader: chunkReader{file: file}}
	if file == nil {
		opened, err := r.Store.GetOptions().FileSystem.Open(r.getSnapshotPath(id.String()))
		if errors.Is(err, fs.ErrNotExist) {
			return part, markInvalidSnapshot(err)
		} else if err != nil {
			return part, err
		}
		part.file = opened
	}
	part.manifest, err = part.decodeManifest()
	return part, err
}

// listChain returns the parts that the snapshot id continues, oldest first, and then id without a last row. It fails unless
// those parts supply every row that the sender of a continuation omitted. It calls getManifest once for each, from id on.
func listChain(id snapshot.ID, getManifest func(snapshot.ID) (*snapshot.Manifest, error)) (chain []snapshot.PartEnd, _ error) {
	var manifests []*snapshot.Manifest
	indexes := map[snapshot.ID]int{}
	for end := (snapshot.PartEnd{ID: id}); len(chain) == 0 || end.ID != (snapshot.ID{}); {
		if _, isRepeated := indexes[end.ID]; isRepeated || end.ID.GetTransferID() != id.GetTransferID() {
			return nil, fmt.Errorf("%w: part %s is of another transfer, or continues itself", snapshot.ErrInvalid, end.ID)
		}
		manifest, err := getManifest(end.ID)
		if err != nil {
			return nil, err
		}
		indexes[end.ID], chain, manifests = len(chain), append(chain, end), append(manifests, manifest)
		end = snapshot.PartEnd{ID: manifest.Previous, LastRow: manifest.PreviousLastRow}
	}
	for index, manifest := range manifests {
		if !slices.Equal(manifest.ParentTables, manifests[0].ParentTables) {
			return nil, fmt.Errorf("%w: the table order of part %s differs from that of the other parts", snapshot.ErrInvalid, chain[index].ID)
		}
		// Without a list, only the continuation of a single part shows what its sender assumed.
		if len(manifest.AssumedParts) == 0 && index < len(chain)-2 {
			return nil, fmt.Errorf("%w: part %s does not list the rows that it omits", snapshot.ErrInvalid, chain[index].ID)
		}
		for _, assumed := range manifest.AssumedParts {
			if found := indexes[assumed.ID]; found <= index || manifest.ParentTables.CompareRows(chain[found].LastRow, assumed.LastRow) < 0 {
				return nil, fmt.Errorf("%w: part %s omits rows that part %s does not supply", snapshot.ErrInvalid, chain[index].ID, assumed.ID)
			}
		}
	}
	slices.Reverse(chain)
	return chain, nil
}

// checkLastRows fails unless each continued part has supplied its rows through its lastRow. All blocks are done.
func (parts stagedParts) checkLastRows() error {
	for _, part := range parts {
		if part.lastRow != nil && !part.hasReachedLastRow {
			return fmt.Errorf("%w: no block of part %s ends at the row where its continuation starts", snapshot.ErrInvalid, part.staged.ID)
		}
	}
	return nil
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
		p.hasReachedLastRow = p.manifest.ParentTables.CompareRows(p.frame.Blocks[0].GetLastRow(), *p.lastRow) == 0
		p.frame.Blocks, p.staged.IsComplete, p.parentKeys = p.frame.Blocks[:1], true, nil
	}
	p.frame.Blocks[0] = snapshot.RowBlock{} // or a finished part would keep its last frame in memory
	p.frame.Blocks, p.block, p.history = p.frame.Blocks[1:], nil, historyFrames{}
}
