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
	"meshdb/internal/storage/disk"
	"meshdb/internal/sync/bundle"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/readiness"
	"meshdb/internal/sync/snapshot"
	"meshdb/internal/sync/valuesync"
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
	readers, err := listBundleReaders(members, recipient, known.Chain)
	if errors.Is(err, membership.ErrUnknownMember) && n.identity.IsScoped() {
		return bundle.Report{}, fmt.Errorf("%w; a scoped node knows the full members of its last download, and those from which it has read a bundle", err)
	} else if err != nil {
		return bundle.Report{}, err
	}
	report := bundle.Report{Writer: n.identity.GetName(), Recipient: recipient}
	writeValues, err := n.prepareBundleValues(ctx, valuesync.Member{Name: recipient, IsScoped: readers.isScoped}, &report)
	if err != nil {
		return bundle.Report{}, err
	}
	n.publishInheritedAccounts()
	n.step(func(time.Duration) { n.applyReadinessEventLocked(readiness.BundleWritten{At: n.getWallTime()}) })
	graph := n.store.GetGraph()
	checkReads := graph.WatchReads()
	header := bundle.Header{Recipient: recipient, UnixMicros: n.getWallTime().UnixMicro(), AnsweredMicros: known.LastReadMicros, Release: n.describeRelease()}
	n.step(func(time.Duration) { header.HasLostCommits = n.hasLostCommitsLocked() })
	if err := n.recordQuestion(header); err != nil && !errors.Is(err, disk.ErrFull) {
		return bundle.Report{}, err
	}
	startBundle := func(header bundle.Header) (*bundle.Writer, error) {
		recipients, err := bundle.ConvertPublicKeys(readers.keys)
		if err != nil {
			return nil, err
		}
		header.HasValues = writeValues != nil
		if header.ClusterVersion, err = n.store.GetClusterVersion(); err != nil {
			return nil, err
		}
		writer, err := bundle.NewWriter(io.MultiWriter(output, byteCounter{&report.ByteCount}), n.identity, recipients, header)
		if err == nil {
			writer.SetValueWriter(writeValues)
			writer.CheckItems = func() error { return n.checkClusterVersionIs(header.ClusterVersion) }
		}
		return writer, err
	}
	if readers.isScoped && n.identity.IsScoped() {
		return bundle.Report{}, fmt.Errorf("%w: %s and this node are both scoped; write a bundle for a full node, such as %s", membership.ErrInvalidName, recipient, n.GetFullNodeName())
	} else if readers.isScoped || n.identity.IsScoped() {
		report.IsSnapshot = readers.isScoped
		report.CommitCount, err = n.scopeReplica.WriteBundle(ctx, header, startBundle)
		return report, err
	}
	header.Vector, header.PendingHistory = graph.GetVector(), n.store.GetGaps().ListRanges()
	if header.Base, err = n.loadConfirmed(recipient); err != nil {
		return bundle.Report{}, err
	}
	header.Base = slices.DeleteFunc(header.Base, func(dot causal.Dot) bool { return !graph.Covers(dot) })
	base, held := graph.Expand(header.Base), graph.Expand(header.Vector)
	commitCount := held.CountMissing(base)
	header.IsSnapshot = commitCount > 0 && n.replica.NeedsStateSync(base)
	if !header.IsSnapshot && n.needsBundleHistory(recipient, known) {
		if err := header.SelectHistory(n.replica, known.PendingHistory); err != nil {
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
	report.IsSnapshot, report.CommitCount = header.IsSnapshot, commitCount
	writer, err := startBundle(header)
	if err != nil {
		return bundle.Report{}, err
	}
	if header.IsSnapshot {
		var exporter snapshot.Exporter
		if exporter, err = n.replica.NewSnapshotExporter(snapshot.Request{Base: base}); err == nil {
			err = writer.WriteSnapshot(ctx, exporter)
		}
	} else if err = writer.WriteSegments(ctx, n.replica, missing); err == nil && len(trailing) > 0 {
		err = writer.WriteSegments(ctx, n.replica, trailing)
	}
	if err == nil {
		err = writer.Finish()
	}
	return report, err
}

// checkClusterVersionIs fails if the finalization has arrived during the writing of a bundle, whose items can then follow it.
func (n *Network) checkClusterVersionIs(expected uint64) error {
	version, err := n.store.GetClusterVersion()
	if err == nil && version != expected {
		err = fmt.Errorf("%w: the cluster version has changed from %d to %d meanwhile; write the bundle again", bundle.ErrOutOfOrder, expected, version)
	}
	return err
}

// bundleReaders is the keys that can read a bundle: those of its recipient if that is scoped, and otherwise those of all full nodes.
type bundleReaders struct {
	keys     []ed25519.PublicKey
	isScoped bool
}

// listBundleReaders takes the encodedChain of the recipient's last bundle, or nil.
func listBundleReaders(members *membership.Roster, recipient string, encodedChain []byte) (readers bundleReaders, _ error) {
	readers.isScoped = members.IsScoped(recipient)
	writer, err := membership.DecodeChain(encodedChain)
	switch {
	case err == nil && !members.IsEnrolled(writer.GetLeaf()) && members.CheckCredentials(writer) == nil:
		readers = bundleReaders{[]ed25519.PublicKey{writer.GetLeaf().NodeKey}, writer.GetLeaf().IsScoped}
	case members.Newest[recipient] == nil:
		return readers, fmt.Errorf("%w %q", membership.ErrUnknownMember, recipient)
	case members.IsRevoked(recipient):
		return readers, fmt.Errorf("%w: %s is revoked", membership.ErrRefused, recipient)
	}
	readers.keys = append(readers.keys, members.ListKeys(func(reader *membership.Certificate) bool {
		return reader.IsScoped == readers.isScoped && (!reader.IsScoped || reader.Name == recipient)
	})...)
	return readers, nil
}

// ApplyBundle applies a bundle. Applying one again changes nothing.
func (n *Network) ApplyBundle(ctx context.Context, input io.Reader) (bundle.Report, error) {
	var report bundle.Report
	key, err := bundle.ConvertPrivateKey(n.identity)
	if err != nil {
		return bundle.Report{}, err
	}
	reader, err := bundle.NewReader(io.TeeReader(input, byteCounter{&report.ByteCount}), key)
	if err != nil {
		return bundle.Report{}, err
	}
	if _, err := n.members.Authorize(reader.Writer); err != nil {
		return bundle.Report{}, fmt.Errorf("%w: %w", membership.ErrRefused, err)
	}
	isCurrent, err := n.applyBundleCommits(ctx, reader, &report)
	if err == nil {
		err = n.applyBundleValues(ctx, reader, &report, isCurrent)
	}
	if err == nil && report.ValueCount > 0 {
		var isReplaced bool
		if isReplaced, err = n.isReplaced(reader.Writer.GetLeaf()); isReplaced {
			err = n.values.AdoptValues(ctx, []string{report.Writer})
		}
	}
	return report, err
}

// applyBundleCommits reports whether the bundle is the last known statement of what its writer holds.
func (n *Network) applyBundleCommits(ctx context.Context, reader *bundle.Reader, report *bundle.Report) (isCurrent bool, err error) {
	header, graph := reader.Header, n.store.GetGraph()
	report.Writer, report.Recipient, report.IsSnapshot = reader.Writer.GetLeaf().Name, header.Recipient, header.IsSnapshot
	loss, checkReads := n.GetLoss(), graph.WatchReads()
	answersLoss, answersRestore := n.findAnsweredLosses(n.GetReadiness(), report.Writer, header)
	lackedNamedCommits, ownTips := loss != nil && !loss.NeedsWitness && !n.holdsAll(loss.Commits), n.listOwnTips()
	switch {
	case header.IsScoped || n.identity.IsScoped() || reader.Writer.GetLeaf().IsScoped:
		err = n.scopeReplica.ApplyBundle(ctx, reader, report)
		if n.step(func(time.Duration) { n.machine.NotifyCommit() }); n.identity.IsScoped() && err != nil {
			return false, errors.Join(err, n.recordBundleChain(report.Writer, header))
		} else if n.identity.IsScoped() {
			header.Vector = n.scopeReplica.GetBaseVector()
		}
	case !n.holdsAll(header.Base):
		err = fmt.Errorf("%w: it continues from commits that %s had confirmed and this node lacks; apply a bundle from this node on %s, and write a new one there",
			bundle.ErrOutOfOrder, header.Recipient, report.Writer)
	case !header.IsSnapshot:
		err = reader.ApplySegments(ctx, n.replica, report)
	case n.holdsAll(header.Vector):
		report.DuplicateCount = graph.Expand(header.Vector).CountMissing(graph.Expand(header.Base))
	default:
		err = reader.ApplySnapshot(ctx, n.replica, report)
	}
	if readErr := checkReads(); readErr != nil {
		return false, readErr
	}
	if err == nil && header.Version == 1 && reader.Writer.GetLeaf().IsAdministrator {
		// The bundle's signature vouches for the unsigned accounts in it.
		err = n.accounts.InheritAccounts(header.Vector)
	}
	if report.Writer == n.identity.GetName() {
		// This node's own bundle says nothing of what another node holds.
		n.withdrawConfirmations()
		return false, err
	}
	n.WithdrawEndedConfirmations() // it must not void the contact that this bundle is
	if isReplaced, replacedErr := n.isReplaced(reader.Writer.GetLeaf()); isReplaced || replacedErr != nil {
		// The writer's disk is gone, so it holds nothing, not even the commits that it has brought.
		n.withdrawConfirmations()
		return false, cmp.Or(err, replacedErr)
	}
	isLatest, isSuperseded, timeErr := n.recordBundle(report.Writer, header, err == nil)
	// A bundle with new commits can be from a restored writer whose clock is behind.
	isOutdated := err == nil && report.CommitCount == 0 && n.precedesLastLink(report.Writer, header)
	// The writer of a superseded bundle can have lost since what it held then.
	isCurrent = !isSuperseded && !isOutdated
	isOfFullNodes, mayShowLoss := !header.IsScoped && !reader.Writer.GetLeaf().IsScoped, isLatest && !isOutdated
	if err == nil && isSuperseded && isOfFullNodes {
		var kept causal.Vector
		if kept, mayShowLoss, err = n.findKeptCommits(report.Writer, header.Vector); mayShowLoss {
			header.Vector = kept
		}
	}
	if err == nil && mayShowLoss && isOfFullNodes {
		err = n.withdrawLostValues(ctx, report.Writer, header.Vector)
	}
	var isNewLoss bool
	var acceptedErr error
	if errors.Is(err, bundle.ErrOutOfOrder) && header.Recipient == n.identity.GetName() && (!header.IsScoped || header.ScopeSource == header.Recipient) {
		isNewLoss, acceptedErr = n.recordRefusal(report.Writer, header)
	}
	commonCount, isAhead := countCommon(graph, header.Vector)
	// The writer's vector is authentic whatever became of the items, and lets the next bundle fit.
	n.step(func(now time.Duration) {
		if isCurrent || mayShowLoss {
			n.recordConfirmedLocked(reader.Writer.GetLeaf(), now, &contactVectors{confirmed: header.Vector}, commonCount, isAhead)
		}
		if isCurrent && header.Release != "" {
			n.recordReleaseLocked(report.Writer, header.Release)
		}
		if isNewLoss {
			n.applyReadinessEventLocked(readiness.LossReported{Member: report.Writer, Commits: slices.DeleteFunc(header.Base, graph.Covers), At: n.getWallTime()})
		}
		// A bundle from before the loss says nothing of what its writer has received from this node since.
		// A restored node can have a wrong clock, so it needs an answer to its own bundle.
		writtenAt := time.UnixMicro(header.UnixMicros).Add(-n.contacts[report.Writer].clockSkew)
		isAfterLoss := answersLoss || loss != nil && !loss.NeedsWitness &&
			(isLatest && !writtenAt.Before(loss.RecordedAt) || lackedNamedCommits && n.holdsAll(loss.Commits))
		if err == nil {
			n.recordCatchUpLocked(readiness.CaughtUp{
				Member: report.Writer, PrecedesLoss: !isAfterLoss, PrecedesRestore: !answersRestore,
				HasLostCommits: header.HasLostCommits, HasReturnedCommits: !slices.Equal(ownTips, n.listOwnTips()),
			})
		}
	})
	concurrent.Signal(n.stateChanged)
	if mayShowLoss {
		n.withdrawConfirmations()
	}
	if err = cmp.Or(err, timeErr, acceptedErr); err != nil || !isCurrent || header.IsScoped {
		return isCurrent, err
	}
	confirmed := graph.Expand(header.Vector)
	confirmed.Truncate(header.PendingHistory)
	return true, n.store.Confirm(confirmed)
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
