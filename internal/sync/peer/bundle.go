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
	"meshdb/internal/sync/bundle"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/readiness"
)

// byteCounter is a writer that only counts.
type byteCounter struct{ total *int64 }

func (c byteCounter) Write(data []byte) (int, error) {
	*c.total += int64(len(data))
	return len(data), nil
}

// WriteBundle writes what the named member lacks, encrypted to the cluster's members. It starts from what that
// member last confirmed, so it includes every earlier bundle that may not have arrived.
func (n *Network) WriteBundle(ctx context.Context, output io.Writer, recipient string) (bundle.Report, error) {
	members, err := n.members.GetRoster()
	if err != nil {
		return bundle.Report{}, err
	}
	known, err := n.loadBundleWriter(recipient)
	if err != nil {
		return bundle.Report{}, err
	}
	readerKeys, err := listBundleReaders(members, recipient, known.Chain)
	if err != nil {
		return bundle.Report{}, err
	}
	n.publishInheritedAccounts()
	n.step(func(time.Duration) { n.applyReadinessEventLocked(readiness.BundleWritten{At: n.getWallTime()}) })
	graph := n.store.GetGraph()
	checkReads := graph.WatchReads()
	header := bundle.Header{Recipient: recipient, UnixMicros: n.getWallTime().UnixMicro(), AnsweredMicros: known.LastReadMicros, Vector: graph.GetVector()}
	n.step(func(time.Duration) { header.HasLostCommits = n.hasLostCommitsLocked() })
	header.PendingHistory = n.store.GetGaps().ListRanges()
	if header.Base, err = n.loadConfirmed(recipient); err != nil {
		return bundle.Report{}, err
	}
	header.Base = slices.DeleteFunc(header.Base, func(dot causal.Dot) bool { return !graph.Covers(dot) })
	base, held := graph.Expand(header.Base), graph.Expand(header.Vector)
	commitCount := held.CountMissing(base)
	header.IsSnapshot = commitCount > 0 && n.store.NeedsStateSync(base)
	if !header.IsSnapshot && n.needsBundleHistory(recipient, known) {
		if err := header.SelectHistory(n.store, known.PendingHistory); err != nil {
			return bundle.Report{}, err
		}
	}
	var missing, trailing []causal.Range
	if !header.IsSnapshot {
		missing, trailing = header.ListItemRanges(graph)
		commitCount = causal.CountCommits(missing) + causal.CountCommits(trailing)
	}
	if err := checkReads(); err != nil {
		return bundle.Report{}, err
	}
	report := bundle.Report{Writer: n.identity.GetName(), Recipient: recipient, IsSnapshot: header.IsSnapshot, CommitCount: commitCount}
	writer, err := bundle.NewWriter(io.MultiWriter(output, byteCounter{&report.ByteCount}), n.identity, readerKeys, header)
	if err != nil {
		return bundle.Report{}, err
	}
	if header.IsSnapshot {
		err = writer.WriteSnapshot(ctx, n.store, base)
	} else if err = writer.WriteSegments(ctx, n.store, missing); err == nil && len(trailing) > 0 {
		err = writer.WriteSegments(ctx, n.store, trailing)
	}
	if err == nil {
		err = writer.Finish()
	}
	return report, err
}

// listBundleReaders returns the keys that can read a bundle for recipient. encodedChain is from its last bundle, or nil.
func listBundleReaders(members *membership.Roster, recipient string, encodedChain []byte) ([]ed25519.PublicKey, error) {
	keys, isMember := members.ListKeys(), members.Newest[recipient] != nil && !members.IsRevoked(recipient)
	if writer, err := membership.DecodeChain(encodedChain); err == nil && !members.IsEnrolled(writer.GetLeaf()) && members.CheckCredentials(writer) == nil {
		keys, isMember = append(keys, writer.GetLeaf().NodeKey), true
	}
	switch {
	case isMember:
		return keys, nil
	case members.Newest[recipient] == nil:
		return nil, fmt.Errorf("%w %q", membership.ErrUnknownMember, recipient)
	}
	return nil, fmt.Errorf("%w: %s is revoked", membership.ErrRefused, recipient)
}

// ApplyBundle applies a bundle. Applying one again changes nothing.
func (n *Network) ApplyBundle(ctx context.Context, input io.Reader) (bundle.Report, error) {
	var report bundle.Report
	reader, err := bundle.NewReader(io.TeeReader(input, byteCounter{&report.ByteCount}), n.identity)
	if err != nil {
		return bundle.Report{}, err
	}
	if _, err := n.members.Authorize(reader.Writer); err != nil {
		return bundle.Report{}, fmt.Errorf("%w: %w", membership.ErrRefused, err)
	}
	header, graph := reader.Header, n.store.GetGraph()
	report.Writer, report.Recipient, report.IsSnapshot = reader.Writer.GetLeaf().Name, header.Recipient, header.IsSnapshot
	loss, checkReads := n.GetLoss(), graph.WatchReads()
	lackedNamedCommits, ownTips := loss != nil && !loss.NeedsWitness && !n.holdsAll(loss.Commits), n.listOwnTips()
	switch {
	case !n.holdsAll(header.Base):
		err = fmt.Errorf("%w: it continues from commits that %s had confirmed and this node lacks; apply a bundle from this node on %s, and write a new one there",
			bundle.ErrOutOfOrder, header.Recipient, report.Writer)
	case !header.IsSnapshot:
		err = reader.ApplySegments(ctx, n.store, &report)
	case n.holdsAll(header.Vector):
		report.DuplicateCount = graph.Expand(header.Vector).CountMissing(graph.Expand(header.Base))
	default:
		err = reader.ApplySnapshot(ctx, n.store, &report)
	}
	if readErr := checkReads(); readErr != nil {
		return report, readErr
	}
	if err == nil && header.Version == 1 && reader.Writer.GetLeaf().IsAdministrator {
		// The bundle's signature vouches for the unsigned accounts in it.
		err = n.accounts.InheritAccounts(header.Vector)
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
	if errors.Is(err, bundle.ErrOutOfOrder) && header.Recipient == n.identity.GetName() {
		isNewLoss, acceptedErr = n.recordRefusal(report.Writer, header)
	}
	commonCount, isAhead := countCommon(graph, header.Vector)
	// The writer's vector is authentic whatever became of the items, and lets the next bundle fit.
	n.step(func(now time.Duration) {
		if isCurrent {
			n.recordConfirmedLocked(report.Writer, now, &contactVectors{confirmed: header.Vector}, commonCount, isAhead)
		}
		if isNewLoss {
			n.applyReadinessEventLocked(readiness.LossReported{Member: report.Writer, Commits: slices.DeleteFunc(header.Base, graph.Covers), At: n.getWallTime()})
		}
		// A bundle from before the loss says nothing of what its writer has received from this node since.
		writtenAt := time.UnixMicro(header.UnixMicros).Add(-n.contacts[report.Writer].clockSkew)
		isWrittenSince := func(instant time.Time) bool {
			return isLatest && !writtenAt.Before(instant) || n.isAnswerSince(header, instant)
		}
		isAfterLoss := loss != nil && (isWrittenSince(loss.RecordedAt) || lackedNamedCommits && n.holdsAll(loss.Commits))
		restore := n.GetReadiness().Restore
		isAfterRestore := restore != nil && !restore.StartedAt.IsZero() && isWrittenSince(restore.StartedAt)
		if err == nil {
			n.recordCatchUpLocked(readiness.CaughtUp{
				Member: report.Writer, PrecedesLoss: !isAfterLoss, PrecedesRestore: !isAfterRestore,
				HasLostCommits: header.HasLostCommits, HasReturnedCommits: !slices.Equal(ownTips, n.listOwnTips()),
			})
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
	return n.store.GetGraph().CoversAll(dots)
}
