package scopelink

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/sync/bundle"
	"meshdb/internal/sync/scopesync"
	"meshdb/internal/sync/snapshot"
	"meshdb/internal/sync/statesync"
)

// The row form of a sealed copy is a state sync without history, and without the records that the download has whole. The scoped node adds
// the download, so no row crosses its link twice.

// maxCommitFormSeconds is how long the link may take for the commit form, which keeps the history.
const maxCommitFormSeconds = 5

func (p *sealPlan) exportRowForm(ctx context.Context, download *scopesync.Download) (snapshot.Exporter, error) {
	hasWholeRecord, err := download.FindWholeRecords(ctx)
	if err != nil {
		return nil, err
	}
	return statesync.ExportView(download.GetView(), snapshot.Request{Base: p.required, OmitsCommits: true, IsRowOmitted: hasWholeRecord})
}

// prefersRowForm reports whether the commit form is slow, above a quarter of the download, and a third larger than the row form.
func (p *sealPlan) prefersRowForm(ctx context.Context, download *scopesync.Download, bytesPerSecond float64) bool {
	rowsBytes, _ := download.GetContent().Measure()
	commitBytes := p.measureCommits(download.GetView(), math.MaxInt64)
	if float64(commitBytes) <= maxCommitFormSeconds*bytesPerSecond || commitBytes <= max(rowsBytes/4, maxPromptCopyBytes) {
		return false
	}
	exporter, err := p.exportRowForm(ctx, download)
	if err != nil {
		return false
	}
	defer exporter.Close()
	for index, remainingBytes := uint64(0), commitBytes*3/4; remainingBytes > 0; index++ {
		chunk, isLast, err := exporter.ReadChunk(ctx, index)
		if remainingBytes -= int64(len(chunk)); err != nil || isLast {
			return err == nil && remainingBytes > 0
		}
	}
	return false
}

var errStopped = errors.New("the iteration has stopped")

func (r *Replica) applyRowForm(ctx context.Context, reader *bundle.Reader, download []byte) error {
	if digest := sha256.Sum256(download); !bytes.Equal(digest[:], reader.Header.DownloadDigest) {
		return fmt.Errorf("%w: its download is not the one that its server signed", bundle.ErrInvalid)
	}
	// A record without a new version is unchanged. It can lack versions that the scope may not read, which a join would remove.
	held := r.Store.GetGraph().SelectAll()
	isNew := func(version merge.Version) bool { return !held.Covers(version.Dot) }
	return r.Snapshots.ApplySnapshotWithRows(ctx, reader.ReadItems, func(yield func(statesync.AddedRow, error) bool) {
		err := scopesync.ReadRecords(bytes.NewReader(download), func(table commit.TableID, key []byte, delta *merge.RowDelta) error {
			if slices.ContainsFunc(delta.Versions, isNew) && !yield(statesync.AddedRow{RowPosition: snapshot.RowPosition{Table: table, Key: key}, Delta: delta}, nil) {
				return errStopped
			}
			return nil
		})
		if err != nil && !errors.Is(err, errStopped) {
			yield(statesync.AddedRow{}, err)
		}
	})
}
