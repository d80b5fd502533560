package peer

import (
	"cmp"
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
	// Refused is the latest bundle for this node whose Base this node lacked.
	Refused refusedBundle `json:"refused,omitzero"`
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
