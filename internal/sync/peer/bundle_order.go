package peer

import (
	"cmp"
	"slices"
	"time"

	"meshdb/internal/model/causal"
	"meshdb/internal/sync/bundle"
	"meshdb/internal/sync/localstate"
	"meshdb/internal/sync/readiness"
)

// This file tells whether a bundle states what its writer holds now. A bundle can be repeated or overtaken, and its writer's
// clock can be wrong.

const (
	// bundleTimeKeyPrefix, with a member's name, is the local key of the time in the latest bundle that was applied from it.
	bundleTimeKeyPrefix = "peer/bundle-time/"
	// bundleWriterKeyPrefix, with a member's name, is the local key of its bundleWriterRecord.
	bundleWriterKeyPrefix = "peer/bundle-writer/"
)

// bundleWriterRecord is what this node remembers of the bundles of one member.
type bundleWriterRecord struct {
	// Chain lets a node that has lost the member's enrolment answer it.
	Chain []byte `json:"chain"`
	// LastReadMicros is the time in the bundle that was read last, which the next bundle to the member repeats.
	LastReadMicros int64 `json:"last_read"`
	// LatestAppliedAt is when, on this node's clock, the latest bundle was applied.
	LatestAppliedAt time.Time `json:"latest_applied_at,omitzero"`
	// PendingHistory is that of the last bundle that was not superseded.
	PendingHistory []causal.Range `json:"pending_history,omitempty"`
	// PendingHistoryMicros and PendingHistoryAnsweredMicros are the UnixMicros and AnsweredMicros of that bundle.
	PendingHistoryMicros         int64 `json:"pending_history_time,omitempty"`
	PendingHistoryAnsweredMicros int64 `json:"pending_history_answers,omitempty"`
	// Questions has the bundles that this node has written for the member while it had lost commits.
	Questions lossQuestions `json:"questions,omitzero"`
	// Refused is the latest bundle for this node whose Base this node lacked.
	Refused refusedBundle `json:"refused,omitzero"`
}

// maxQuestionCount bounds lossQuestions.WrittenMicros.
const maxQuestionCount = 256

// lossQuestions lets a node tell, whatever its clock reads, that a bundle was written after it had learned of a loss.
type lossQuestions struct {
	// LossTime and RestoreTime identify the loss; see getLossTimes.
	LossTime    time.Time `json:"loss,omitzero"`
	RestoreTime time.Time `json:"restore,omitzero"`
	// WrittenMicros has the UnixMicros of the last bundles since then.
	WrittenMicros []int64 `json:"written"`
}

// getLossTimes returns the RecordedAt of the Loss and the StartedAt of the restore, or zero for one that state lacks.
func getLossTimes(state *readiness.State) (lossTime, restoreTime time.Time) {
	if state.Loss != nil {
		lossTime = state.Loss.RecordedAt
	}
	if state.Restore != nil {
		restoreTime = state.Restore.StartedAt
	}
	return lossTime, restoreTime
}

// recordQuestion precedes the writing of a bundle with header.
func (n *Network) recordQuestion(header bundle.Header) error {
	if !header.HasLostCommits {
		return nil
	}
	record, err := n.loadBundleWriter(header.Recipient)
	if err != nil {
		return err
	}
	written := record.Questions.WrittenMicros
	lossTime, restoreTime := getLossTimes(n.GetReadiness())
	if !lossTime.Equal(record.Questions.LossTime) || !restoreTime.Equal(record.Questions.RestoreTime) {
		written = nil
	}
	record.Questions = lossQuestions{lossTime, restoreTime, append(written[max(0, len(written)+1-maxQuestionCount):], header.UnixMicros)}
	return localstate.Save(n.store, bundleWriterKeyPrefix+header.Recipient, record)
}

// findAnsweredLosses reports whether writer had read a bundle that this node wrote during the Loss of state, and one during its restore.
func (n *Network) findAnsweredLosses(state *readiness.State, writer string, header bundle.Header) (answersLoss, answersRestore bool) {
	record, err := n.loadBundleWriter(writer)
	if err != nil || header.Recipient != n.identity.GetName() || !slices.Contains(record.Questions.WrittenMicros, header.AnsweredMicros) {
		return false, false
	}
	lossTime, restoreTime := getLossTimes(state)
	return state.Loss != nil && lossTime.Equal(record.Questions.LossTime), !restoreTime.IsZero() && restoreTime.Equal(record.Questions.RestoreTime)
}

// findKeptCommits takes the vector of an applied bundle that is superseded by its time. If that has commits which writer has not confirmed
// since, writer was restored between the two bundles, in either order. It then returns the commits that are in both.
func (n *Network) findKeptCommits(writer string, vector causal.Vector) (kept causal.Vector, wasRestored bool, _ error) {
	confirmed, err := n.loadConfirmed(writer)
	graph := n.store.GetGraph()
	known, stated := graph.Expand(confirmed), graph.Expand(vector)
	if err != nil || !graph.CoversAll(confirmed) || stated.CountMissing(known) == 0 || known.CountMissing(stated) == 0 {
		return nil, false, err
	}
	return known.ListCommonTips(stated), true, nil
}

// refusedBundle has those fields of a bundleHeader.
type refusedBundle struct {
	Base           causal.Vector `json:"base"`
	UnixMicros     int64         `json:"time"`
	AnsweredMicros int64         `json:"answers"`
}

// recordRefusal reports whether a bundle for this node, which lacks its Base, shows a loss that no operator has accepted. This node
// can have lost the ancestry of the accepted commits too, so it also counts as accepted the Base of a bundle that precedes an accepted
// one, by the writer's clock and by its own.
func (n *Network) recordRefusal(writer string, header bundle.Header) (isNewLoss bool, _ error) {
	record, err := n.loadBundleWriter(writer)
	if err != nil {
		return true, err
	}
	isAccepted, err := readiness.IsLossAccepted(n.store, header.Base)
	if latest := record.Refused; header.UnixMicros >= latest.UnixMicros || header.AnsweredMicros > latest.AnsweredMicros {
		record.Refused = refusedBundle{header.Base, header.UnixMicros, header.AnsweredMicros}
		err = cmp.Or(err, localstate.Save(n.store, bundleWriterKeyPrefix+writer, record))
	} else if !isAccepted && err == nil && !n.holdsAll(latest.Base) {
		isAccepted, err = readiness.IsLossAccepted(n.store, latest.Base)
	}
	return !isAccepted, err
}

func (n *Network) loadBundleWriter(member string) (record bundleWriterRecord, _ error) {
	err := localstate.Load(n.store, bundleWriterKeyPrefix+member, &record)
	return record, err
}

// recordBundleChain lets this node answer a bundle that it has refused.
func (n *Network) recordBundleChain(writer string, header bundle.Header) error {
	record, err := n.loadBundleWriter(writer)
	if err != nil {
		return err
	}
	record.Chain = header.Chain
	return localstate.Save(n.store, bundleWriterKeyPrefix+writer, record)
}

// needsBundleHistory reports whether member has named pending history in a bundle, and has had no link to this node since.
func (n *Network) needsBundleHistory(member string, record bundleWriterRecord) bool {
	return len(record.PendingHistory) > 0 && !n.precedesLastLink(member, bundle.Header{
		Recipient: n.identity.GetName(), UnixMicros: record.PendingHistoryMicros, AnsweredMicros: record.PendingHistoryAnsweredMicros,
	})
}

// isAnswerSince reports whether the writer of header had read a bundle that this node wrote at instant or later. That needs
// only this node's clock.
func (n *Network) isAnswerSince(header bundle.Header, instant time.Time) bool {
	return header.Recipient == n.identity.GetName() && header.AnsweredMicros != 0 &&
		instant.UnixMicro() <= header.AnsweredMicros && header.AnsweredMicros <= n.getWallTime().UnixMicro()
}

// recordBundle reports whether a bundle was written after every one that this node has applied from writer. Bundles
// of earlier releases have no time, so they are not the latest, and are superseded only by one that has a time.
func (n *Network) recordBundle(writer string, header bundle.Header, isApplied bool) (isLatest, isSuperseded bool, _ error) {
	var latestMicros int64
	record, err := n.loadBundleWriter(writer)
	if err = cmp.Or(err, localstate.Load(n.store, bundleTimeKeyPrefix+writer, &latestMicros)); err != nil {
		return false, true, err
	}
	// A writer whose clock was once ahead must not make its later bundles look old.
	limit := n.getWallTime().Add(n.getContact(writer).clockSkew + maxClockError).UnixMicro()
	isLatest = header.UnixMicros > latestMicros || header.UnixMicros != 0 && header.UnixMicros <= limit && latestMicros > limit ||
		!record.LatestAppliedAt.IsZero() && n.isAnswerSince(header, record.LatestAppliedAt)
	if record.Chain, record.LastReadMicros = header.Chain, header.UnixMicros; isLatest && isApplied {
		record.LatestAppliedAt = n.getWallTime().Round(0)
		err = localstate.Save(n.store, bundleTimeKeyPrefix+writer, header.UnixMicros)
	}
	if isSuperseded = !isLatest && latestMicros != 0; !isSuperseded {
		record.PendingHistory = header.PendingHistory
		record.PendingHistoryMicros, record.PendingHistoryAnsweredMicros = header.UnixMicros, header.AnsweredMicros
	}
	return isLatest, isSuperseded, cmp.Or(err, localstate.Save(n.store, bundleWriterKeyPrefix+writer, record))
}
