package scopelink

import (
	"cmp"
	"context"
	"crypto/sha256"
	"io"

	"filippo.io/age"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/bundle"
	"meshdb/internal/sync/scopesync"
	"meshdb/internal/sync/snapshot"
)

// This file makes sealed copies on a full node; see journal/scoped-sync.md.

const (
	// A copy of which the server sends up to maxPromptCopyBytes is sealed without waiting for a confirmation.
	maxPromptCopyBytes = 8 << 10
	// Copies are replaced once they hold minReplacedCommitCount replicated commits, and more of those than of others.
	minReplacedCommitCount = 1024
)

// sealPlan is the sealed copy that makes one download complete.
type sealPlan struct {
	trailer
	key *sealingKey
	// required is the commits that are replicated or in the kept copies. sentRanges and TailRanges are the rest of the download's base.
	required   *causal.CommitSet
	sentRanges []causal.Range
	// keptRanges has the commits that only the kept copies have.
	keptRanges []causal.Range
}

func (r *Replica) planSeal(view *store.View, q *query) (*sealPlan, error) {
	key, replicated, err := r.getSealingKey()
	if err != nil {
		return nil, err
	}
	plan := &sealPlan{key: key, trailer: trailer{copySummary: copySummary{Generation: key.generation}, IsSourceIsolated: r.Servers.IsIsolated()}}
	if replicated == nil {
		return plan, nil
	}
	graph, base := r.Store.GetGraph(), view.SelectCommits()
	checkReads := graph.WatchReads()
	plan.required, plan.Tips = replicated.Clone(), base.ListMissingTips(replicated)
	if sealed := graph.Expand(q.Tips); q.Generation == key.generation {
		neededCount := sealed.CountMissing(replicated)
		if plan.KeepsCopies = neededCount > 0 && q.CommitCount-neededCount < max(neededCount, minReplacedCommitCount); plan.KeepsCopies {
			plan.required.Unite(sealed)
			plan.CommitCount, plan.keptRanges = q.CommitCount, sealed.ListMissing(replicated)
		}
	}
	if addedCount := base.CountMissing(plan.required); addedCount > 0 {
		plan.CommitCount += addedCount
		plan.PublicKey, plan.IsRowForm = key.identity.Recipient().String(), r.Snapshots.NeedsStateSync(plan.required)
		if !plan.IsRowForm {
			plan.divideRanges(base.ListMissing(plan.required), q.tail)
		}
	}
	return plan, checkReads()
}

// divideRanges leaves to the receiver the start of each of missing that is in its tail.
func (p *sealPlan) divideRanges(missing, tail []causal.Range) {
	tailByEpoch := make(map[causal.Epoch]causal.Range, len(tail))
	for _, held := range tail {
		tailByEpoch[held.Epoch] = held
	}
	for _, sealed := range missing {
		if held := tailByEpoch[sealed.Epoch]; held.Contains(causal.Dot{Epoch: sealed.Epoch, Sequence: sealed.First}) {
			p.TailRanges = append(p.TailRanges, causal.Range{Epoch: sealed.Epoch, First: sealed.First, Last: min(sealed.Last, held.Last)})
			sealed.First = min(sealed.Last, held.Last) + 1
		}
		if sealed.First <= sealed.Last {
			p.sentRanges = append(p.sentRanges, sealed)
		}
	}
}

// invalidates reports whether the node that sent q needs a download although its rows are unchanged.
func (p *sealPlan) invalidates(q *query) bool {
	return q.Generation != p.Generation || q.hasCopies() && !p.KeepsCopies || q.isSourceIsolated != p.IsSourceIsolated
}

// measureCommits returns the size of ranges, or a lower bound above maxBytes. Writing the copy reports an unreadable log.
func measureCommits(view *store.View, ranges []causal.Range, maxBytes int64) (byteCount int64) {
	addBytes := func(part []byte) error {
		if byteCount += int64(len(part)); byteCount > maxBytes {
			return errStopped
		}
		return nil
	}
	if len(ranges) > 0 {
		_ = view.StreamSegments(ranges, func(segment *commit.Segment) error {
			return cmp.Or(addBytes(segment.Headers), addBytes(segment.Bodies))
		},
			func(_ []byte, bodies commitlog.BodyParts) error { return bodies(addBytes) })
	}
	return byteCount
}

// writeSeal writes the trailer of download, and the server's section of its copy.
func (r *Replica) writeSeal(ctx context.Context, output *transferWriter, download *scopesync.Download, q *query, bytesPerSecond float64) error {
	view := download.GetView()
	plan, err := r.planSeal(view, q)
	if err == nil && (!download.GetContent().HasParts() || r.canSealParts()) {
		plan, err = r.chooseForm(ctx, plan, download, q, bytesPerSecond)
	}
	if err == nil && plan.PublicKey != "" && q.envelopeGeneration != plan.Generation {
		plan.Envelope, err = plan.key.wrapKey()
	}
	if err != nil {
		return err
	}
	plan.EarlierCursors = download.ListEarlierCursors()
	if err := output.writeTrailer(&plan.trailer); err != nil || plan.PublicKey == "" {
		return err
	}
	if plan.IsSourceIsolated || plan.IsRowForm || measureCommits(view, plan.sentRanges, maxPromptCopyBytes) > maxPromptCopyBytes {
		r.saveSealingKey(plan.key)
	}
	return writeSection(output.Writer, func(section io.Writer) error {
		header := bundle.Header{IsSnapshot: plan.IsRowForm, Vector: view.SelectCommits().ListMissingTips(plan.required)}
		if header.ClusterVersion, err = view.GetClusterVersion(); err != nil {
			return err
		} else if plan.IsRowForm {
			digest := sha256.New()
			if err := download.GetContent().Write(ctx, digest); err != nil {
				return err
			}
			header.DownloadDigest = digest.Sum(nil)
		}
		writer, err := bundle.NewWriter(section, r.Members.GetIdentity(), []age.Recipient{plan.key.identity.Recipient()}, header)
		switch {
		case err != nil:
			return err
		case plan.IsRowForm:
			var chunks snapshot.ChunkSource
			if chunks, err = r.rowForms.openRowForm(ctx, plan, download); err == nil {
				err = writer.WriteSnapshot(ctx, chunks)
			}
		case len(plan.sentRanges) > 0:
			err = writer.WriteSegments(ctx, r.Snapshots, plan.sentRanges)
		}
		return cmp.Or(err, writer.Finish())
	})
}
