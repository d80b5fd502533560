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

const (
	// maxCommitFormSeconds is how long the link may take for the commit form, which keeps the history.
	maxCommitFormSeconds = 5
	// The row form replaces the earlier copies if their commits are at most this fraction of the new ones.
	replacedCopyDivisor = 8
)

func (p *sealPlan) exportRowForm(ctx context.Context, download *scopesync.Download) (snapshot.Exporter, error) {
	hasWholeRecord, err := download.FindWholeRecords(ctx)
	if err != nil {
		return nil, err
	}
	return statesync.ExportView(download.GetView(), snapshot.Request{Base: p.required, OmitsCommits: true, IsRowOmitted: hasWholeRecord})
}

// chooseForm returns a plan in the row form if the commit form of plan is slow, above a quarter of the download, and a third larger.
func (r *Replica) chooseForm(ctx context.Context, plan *sealPlan, download *scopesync.Download, q *query, bytesPerSecond float64) (*sealPlan, error) {
	view := download.GetView()
	rowsBytes, _ := download.GetContent().Measure()
	commitBytes := measureCommits(view, plan.sentRanges, math.MaxInt64)
	if float64(commitBytes) <= maxCommitFormSeconds*bytesPerSecond || commitBytes <= max(rowsBytes/4, maxPromptCopyBytes) {
		return plan, nil
	}
	rowPlan := new(*plan)
	// A copy that replaces a laptop's small ones is the same for all laptops.
	if limit := commitBytes / replacedCopyDivisor; plan.KeepsCopies && measureCommits(view, plan.keptRanges, limit) <= limit {
		withoutCopies := *q
		withoutCopies.Tips = nil
		var err error
		if rowPlan, err = r.planSeal(view, &withoutCopies); err != nil || rowPlan.PublicKey == "" {
			return rowPlan, err
		}
	}
	chunks, err := r.rowForms.openRowForm(ctx, rowPlan, download)
	if err != nil {
		return nil, err
	}
	defer chunks.Close()
	if isSmaller, err := scanChunks(ctx, chunks, commitBytes*3/4, func([]byte) {}); !isSmaller {
		return plan, err
	}
	rowPlan.IsRowForm, rowPlan.TailRanges = true, nil
	return rowPlan, nil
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
