package peer

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/sync/replication"
	"meshdb/internal/sync/snapshot"
)

// BundleReport describes a bundle that was written or applied.
type BundleReport struct {
	Writer         string `json:"writer"`
	Recipient      string `json:"recipient"`
	IsSnapshot     bool   `json:"snapshot"`
	CommitCount    int64  `json:"commit_count"`    // written, or newly applied
	DuplicateCount int64  `json:"duplicate_count"` // already held
	ByteCount      int64  `json:"byte_count"`
}

// byteCounter is a writer that only counts.
type byteCounter struct{ total *int64 }

func (c byteCounter) Write(data []byte) (int, error) {
	*c.total += int64(len(data))
	return len(data), nil
}

// WriteBundle writes what the named member lacks, encrypted to the cluster's members. It starts from what that
// member last confirmed, so it includes every earlier bundle that may not have arrived.
func (n *Network) WriteBundle(ctx context.Context, output io.Writer, recipient string) (BundleReport, error) {
	members, err := n.getMembership()
	if err != nil {
		return BundleReport{}, err
	}
	known, err := n.loadBundleWriter(recipient)
	if err != nil {
		return BundleReport{}, err
	}
	readerKeys, err := members.listBundleReaders(recipient, known.Chain)
	if err != nil {
		return BundleReport{}, err
	}
	n.publishInheritedAccounts()
	n.recordRestoreStart()
	graph := n.store.GetGraph()
	checkReads := graph.WatchReads()
	header := bundleHeader{Recipient: recipient, UnixMicros: n.getWallTime().UnixMicro(), AnsweredMicros: known.LastReadMicros, Vector: graph.GetVector()}
	n.step(func(time.Duration) { header.HasLostCommits = n.hasLostCommitsLocked() })
	header.PendingHistory = n.store.GetGaps().ListRanges()
	if header.Base, err = n.loadConfirmed(recipient); err != nil {
		return BundleReport{}, err
	}
	header.Base = slices.DeleteFunc(header.Base, func(dot causal.Dot) bool { return !graph.Covers(dot) })
	base, held := graph.Expand(header.Base), graph.Expand(header.Vector)
	commitCount := held.CountMissing(base)
	header.IsSnapshot = commitCount > 0 && n.store.NeedsStateSync(base)
	if !header.IsSnapshot && n.needsBundleHistory(recipient, known) {
		if err := n.selectBundleHistory(&header, known.PendingHistory); err != nil {
			return BundleReport{}, err
		}
	}
	var missing, trailing []causal.Range
	if !header.IsSnapshot {
		missing, trailing = header.listItemRanges(graph)
		commitCount = causal.CountCommits(missing) + causal.CountCommits(trailing)
	}
	if err := checkReads(); err != nil {
		return BundleReport{}, err
	}
	report := BundleReport{Writer: n.identity.GetName(), Recipient: recipient, IsSnapshot: header.IsSnapshot, CommitCount: commitCount}
	writer, err := newBundleWriter(io.MultiWriter(output, byteCounter{&report.ByteCount}), n.identity, readerKeys, header)
	if err != nil {
		return BundleReport{}, err
	}
	if header.IsSnapshot {
		err = n.writeSnapshot(ctx, writer, base)
	} else if err = n.writeSegments(ctx, writer, missing); err == nil && len(trailing) > 0 {
		err = n.writeSegments(ctx, writer, trailing)
	}
	if err == nil {
		err = writer.finish()
	}
	return report, err
}

// listBundleReaders returns the keys that can read a bundle for recipient. encodedChain is from its last bundle, or nil.
func (m *membership) listBundleReaders(recipient string, encodedChain []byte) ([]ed25519.PublicKey, error) {
	keys, isMember := m.listKeys(), m.newest[recipient] != nil && !m.isRevoked(recipient)
	if writer, err := decodeChain(encodedChain); err == nil && !m.isEnrolled(writer.getLeaf()) && m.checkCredentials(writer) == nil {
		keys, isMember = append(keys, writer.getLeaf().nodeKey), true
	}
	switch {
	case isMember:
		return keys, nil
	case m.newest[recipient] == nil:
		return nil, fmt.Errorf("%w %q", ErrUnknownMember, recipient)
	}
	return nil, fmt.Errorf("%w: %s is revoked", ErrRefused, recipient)
}

func (n *Network) writeSegments(ctx context.Context, writer *bundleWriter, ranges []causal.Range) error {
	return n.store.StreamSegments(ranges, func(segment *commit.Segment) error {
		return cmp.Or(writer.writeRecord(replication.EncodeSegment(segment)), ctx.Err())
	}, func(headers []byte, bodies commitlog.BodyParts) error {
		return writer.writeRecordParts(func(visit func([]byte) error) error {
			if err := visit(replication.EncodeSegment(&commit.Segment{Headers: headers})); err != nil {
				return err
			}
			return bodies(func(part []byte) error { return cmp.Or(visit(part), ctx.Err()) })
		})
	})
}

func (n *Network) writeSnapshot(ctx context.Context, writer *bundleWriter, base causal.Set) error {
	exporter, err := n.store.NewSnapshotExporter(snapshot.Request{Base: base})
	if err != nil {
		return err
	}
	defer exporter.Close()
	for index := uint64(0); ; index++ {
		chunk, isLast, err := exporter.ReadChunk(ctx, index)
		if err == nil {
			err = writer.writeRecord(chunk)
		}
		if err != nil || isLast {
			return err
		}
	}
}

// ApplyBundle applies a bundle. Applying one again changes nothing.
func (n *Network) ApplyBundle(ctx context.Context, input io.Reader) (BundleReport, error) {
	var report BundleReport
	reader, err := newBundleReader(io.TeeReader(input, byteCounter{&report.ByteCount}), n.identity)
	if err != nil {
		return BundleReport{}, err
	}
	if _, err := n.authorize(reader.writer); err != nil {
		return BundleReport{}, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	header, graph := reader.header, n.store.GetGraph()
	report.Writer, report.Recipient, report.IsSnapshot = reader.writer.getLeaf().name, header.Recipient, header.IsSnapshot
	loss, checkReads := n.loss.Load(), graph.WatchReads()
	lackedNamedCommits, ownTips := loss != nil && !loss.NeedsWitness && !n.holdsAll(loss.Commits), n.listOwnTips()
	switch {
	case !n.holdsAll(header.Base):
		err = fmt.Errorf("%w: it continues from commits that %s had confirmed and this node lacks; apply a bundle from this node on %s, and write a new one there",
			ErrBundleOutOfOrder, header.Recipient, report.Writer)
	case !header.IsSnapshot:
		err = n.applySegments(ctx, reader, &report)
	case n.holdsAll(header.Vector):
		report.DuplicateCount = graph.Expand(header.Vector).CountMissing(graph.Expand(header.Base))
	default:
		err = n.applySnapshot(ctx, reader, &report)
	}
	if readErr := checkReads(); readErr != nil {
		return report, readErr
	}
	if err == nil && header.Version == 1 && reader.writer.getLeaf().isAdministrator {
		// The bundle's signature vouches for the unsigned accounts in it.
		err = n.inheritAccounts(header.Vector)
	}
	if report.Writer == n.identity.GetName() {
		// This node's own bundle says nothing of what another node holds.
		n.withdrawConfirmations()
		return report, err
	}
	isLatest, isSuperseded, timeErr := n.recordBundle(report.Writer, header, err == nil)
	// A bundle with new commits can be from a restored writer whose clock is behind.
	isOutdated := err == nil && report.CommitCount == 0 && n.precedesLastLink(report.Writer, header)
	// The writer of a superseded bundle can have lost since what it held then.
	isCurrent := !isSuperseded && !isOutdated
	var isNewLoss bool
	var acceptedErr error
	if errors.Is(err, ErrBundleOutOfOrder) && header.Recipient == n.identity.GetName() {
		isNewLoss, acceptedErr = n.recordRefusal(report.Writer, header)
	}
	commonCount, isAhead := countCommon(graph, header.Vector)
	// The writer's vector is authentic whatever became of the items, and lets the next bundle fit.
	n.step(func(now time.Duration) {
		if isCurrent {
			n.recordConfirmedLocked(report.Writer, now, &contactVectors{confirmed: header.Vector}, commonCount, isAhead)
		}
		if isNewLoss {
			n.addLossLocked(report.Writer+lostToPeerReason, slices.DeleteFunc(header.Base, graph.Covers))
		}
		// A bundle from before the loss says nothing of what its writer has received from this node since.
		writtenAt := time.UnixMicro(header.UnixMicros).Add(-n.contacts[report.Writer].clockSkew)
		isWrittenSince := func(instant time.Time) bool {
			return isLatest && !writtenAt.Before(instant) || n.isAnswerSince(header, instant)
		}
		isAfterLoss := loss != nil && (isWrittenSince(loss.RecordedAt) || lackedNamedCommits && n.holdsAll(loss.Commits))
		source := catchUpSource{member: report.Writer, hasLostCommits: header.HasLostCommits, hasReturnedCommits: !slices.Equal(ownTips, n.listOwnTips())}
		if err == nil && n.restore != nil && !n.restore.StartedAt.IsZero() && isWrittenSince(n.restore.StartedAt) {
			n.recordRestoreCatchUpLocked(source)
		}
		if err == nil && isAfterLoss {
			n.recordCatchUpLocked(source)
		}
	})
	concurrent.Signal(n.stateChanged)
	if isLatest && !isOutdated {
		n.withdrawConfirmations()
	}
	if err = cmp.Or(err, timeErr, acceptedErr); err != nil || !isCurrent {
		return report, err
	}
	confirmed := graph.Expand(header.Vector)
	confirmed.Truncate(header.PendingHistory)
	return report, n.store.Confirm(confirmed)
}

// listOwnTips returns the entries of the version vector that this member wrote.
func (n *Network) listOwnTips() []causal.Dot {
	graph := n.store.GetGraph()
	return slices.DeleteFunc(slices.Clone(graph.GetVector()), func(tip causal.Dot) bool {
		record, _ := graph.GetRecord(tip.Epoch)
		return record.Node != n.identity.GetName()
	})
}

func (n *Network) holdsAll(dots []causal.Dot) bool {
	return !slices.ContainsFunc(dots, func(dot causal.Dot) bool { return !n.store.GetGraph().Covers(dot) })
}

func (n *Network) applySegments(ctx context.Context, reader *bundleReader, report *BundleReport) error {
	var batches []commit.Batch
	var batchSize replication.BatchSize
	history, err := n.startBundleBackfill(ctx, reader.header)
	if err != nil {
		return err
	}
	applyBatches := func() error {
		result, err := n.store.Apply(ctx, batches)
		if err == nil {
			err = history.addBatches(ctx, batches)
		}
		report.CommitCount += int64(result.AppliedCount)
		report.DuplicateCount += int64(result.DuplicateCount)
		batches, batchSize = nil, replication.BatchSize{}
		if errors.Is(err, commit.ErrInvalidSegment) {
			return fmt.Errorf("%w: %w", ErrInvalidBundle, err)
		}
		return err
	}
	err = reader.readItems(func(item []byte) error {
		segment := replication.SplitSegment(item)
		size, err := segment.DecodeSize()
		if err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidBundle, err)
		}
		batches = append(batches, commit.Batch{Segment: segment})
		if batchSize.Add(size, len(item)); !batchSize.IsFull() {
			return nil
		}
		return applyBatches()
	})
	if err != nil {
		return err
	}
	return applyBatches()
}

func (n *Network) applySnapshot(ctx context.Context, reader *bundleReader, report *BundleReport) error {
	var progress snapshot.Progress
	err := reader.readItems(func(chunk []byte) (err error) {
		if err := ctx.Err(); err != nil {
			return err
		}
		progress, err = n.store.StageSnapshotChunk(chunk)
		return err
	})
	if err != nil {
		return err
	}
	result, err := n.store.ApplySnapshot(ctx, progress.ID)
	report.CommitCount = int64(result.CommitCount)
	return err
}
