package repair

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/epochstore"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// epochEvidence combines all that the damaged files say of one epoch.
type epochEvidence struct {
	// record is the latest readable one. It is zero if there is none.
	record causal.EpochRecord
	// recordSequenceNumber is the damage.Entry.SequenceNumber of record. It orders records that differ only in KeptCount.
	recordSequenceNumber uint64
	// lastSequence is the highest one that anything mentions.
	lastSequence uint64
	// isWrittenHere is true if the files prove it. Another node then holds the commits through confirmedSequence.
	isWrittenHere     bool
	confirmedSequence uint64
	// isConfirmationCurrent is true if no file has a later confirmedSequence. An earlier one can be higher.
	isConfirmationCurrent bool
	// isOnOwnPath is true if the last commit of this disk's node continues the epoch. isOfOtherStore is true if the
	// files or the target prove, without record, that another node wrote it, or that it is in a branch's base.
	isOnOwnPath, isOfOtherStore bool
}

func (r *storeRepair) getEpoch(epoch causal.Epoch) *epochEvidence {
	if r.epochs[epoch] == nil {
		r.epochs[epoch] = new(epochEvidence)
	}
	return r.epochs[epoch]
}

func (r *storeRepair) addCommit(dot causal.Dot) *epochEvidence {
	evidence := r.getEpoch(dot.Epoch)
	evidence.lastSequence = max(evidence.lastSequence, dot.Sequence)
	return evidence
}

func (r *storeRepair) addLastCommit(dot causal.Dot, commitCount uint64) {
	if r.commitCount = max(r.commitCount, commitCount); !dot.IsZero() {
		r.addCommit(dot)
		r.lastCommits = append(r.lastCommits, dot)
	}
}

// addConfirmations reads which of this node's commits are confirmed from the target, a copy of the damaged store. Before
// format 3, a wholly confirmed epoch left no trace in the files.
func (r *storeRepair) addConfirmations() {
	_, isRolledBack := r.target.GetDamage().Find(damage.EffectRolledBack)
	checkReads := r.target.GetGraph().WatchReads()
	confirmed, records := r.getCoverage(), r.target.GetGraph().ListRecords()
	if checkReads() != nil {
		return // loadEpochs reads what is intact, as for a store that does not open
	}
	confirmed.Truncate(r.target.ListUnconfirmed())
	for _, record := range records {
		if record.Node == r.Store.Node {
			evidence := r.addCommit(record.GetTip())
			evidence.isWrittenHere, evidence.confirmedSequence, evidence.isConfirmationCurrent = true, confirmed[record.Epoch], !isRolledBack
		}
	}
}

// countUnnamedCommits returns how many commits of the damaged store neither its files nor held mention, at least.
func (r *storeRepair) countUnnamedCommits(held causal.Coverage) uint64 {
	known := r.getMentionedCoverage()
	for epoch, sequence := range held {
		known.Add(causal.Dot{Epoch: epoch, Sequence: sequence})
	}
	return r.commitCount - min(r.commitCount, uint64(causal.CountCommits(known.ListMissing(nil))))
}

// addHeader takes the place of an unreadable record if header is the first of its epoch.
func (r *storeRepair) addHeader(header *commit.Header) {
	if evidence := r.addCommit(header.Dot); header.Dot.Sequence == 1 && evidence.record.Node == "" {
		evidence.record = causal.EpochRecord{Epoch: header.Dot.Epoch, Node: header.Node, Continues: header.Continues}
		r.addCommit(header.Continues)
	}
}

// buildOriginalGraph returns the ancestry of the epochs that the damaged files or the target know.
func (r *storeRepair) buildOriginalGraph() causal.Records {
	graph := causal.Records{}
	for epoch, evidence := range r.epochs {
		graph[epoch] = evidence.record
	}
	for _, record := range r.target.GetGraph().ListRecords() {
		graph[record.Epoch] = record
	}
	return graph
}

// getMentionedCoverage returns the commits that the damaged files mention, and their predecessors.
func (r *storeRepair) getMentionedCoverage() causal.Coverage {
	var tips causal.Vector
	for epoch, evidence := range r.epochs {
		tips = append(tips, causal.Dot{Epoch: epoch, Sequence: evidence.lastSequence})
	}
	return r.buildOriginalGraph().Expand(tips)
}

func (r *storeRepair) getOriginalCoverage() causal.Coverage {
	original := r.getMentionedCoverage()
	for _, rewritten := range slices.Concat(r.nodeHistory.Rewritten, r.report.Rewritten) {
		if original.Covers(rewritten.Original) {
			original.Add(rewritten.Commit)
		}
	}
	return original
}

// attributeEpochs follows the path of this disk's node back from its last commit. If the whole path is known, a
// parent that is not on it is another node's commit.
func (r *storeRepair) attributeEpochs() {
	graph := r.buildOriginalGraph()
	path, isPathKnown := graph.Expand(r.lastCommits), len(r.lastCommits) > 0
	for epoch := range path {
		r.getEpoch(epoch).isOnOwnPath, isPathKnown = true, isPathKnown && graph[epoch].Node != ""
	}
	for epoch, evidence := range r.epochs {
		if record, _ := r.target.GetGraph().GetRecord(epoch); record.Node != "" && record.Node != r.Store.Node {
			evidence.isOfOtherStore = true
		}
	}
	for dot, salvaged := range r.salvaged {
		for _, parent := range salvaged.header.Parents {
			if evidence := r.getEpoch(parent.Epoch); isPathKnown && path.Covers(dot) && !evidence.isOnOwnPath && !evidence.isWrittenHere {
				evidence.isOfOtherStore = true
			}
		}
	}
}

// isOwnUnsentEpoch reports whether the commits of epoch that the target lacks can be taken for this node's unsent ones.
// That a peer lacks them does not show it, since the peer can be stale.
func (r *storeRepair) isOwnUnsentEpoch(epoch causal.Epoch) bool {
	evidence := r.epochs[epoch]
	record, _ := r.target.GetGraph().GetRecord(epoch)
	if r.mayBePrunedUnsent(epoch) {
		return false
	} else if r.Sync != nil && (evidence.record.Node == r.Store.Node || record.Node == r.Store.Node) {
		return true
	}
	return evidence.isWrittenHere || evidence.isOnOwnPath && (r.Sync != nil || !r.hasNewBase)
}

// getLastHeldElsewhere returns the last sequence number of an epoch that another node is known to hold.
func (r *storeRepair) getLastHeldElsewhere(epoch causal.Epoch) uint64 {
	switch evidence := r.getEpoch(epoch); {
	case evidence.isWrittenHere && r.Branch == nil: // or by a revoked member, whose commits no other node has confirmed
		return evidence.confirmedSequence
	case evidence.isOfOtherStore, evidence.record.Node != "" && evidence.record.Node != r.Store.Node:
		return math.MaxUint64
	case r.Branch != nil:
		return 0
	case r.mayBePrunedUnsent(epoch):
		return 0
	default:
		return evidence.record.Pruned
	}
}

// mayBePrunedUnsent reports whether the peer lacks pruned commits of epoch, and no readable record confirms them. Collection
// prunes only confirmed commits, but damage to the log prunes any.
func (r *storeRepair) mayBePrunedUnsent(epoch causal.Epoch) bool {
	evidence := r.getEpoch(epoch)
	held, _ := r.target.GetGraph().GetRecord(epoch)
	return r.Sync != nil && !evidence.isWrittenHere && evidence.record.Pruned > held.Last
}

func (r *storeRepair) loadEpochs() error {
	lastCommit, commitCount, isKnown, err := r.damaged.ReadLastCommit()
	r.addLastCommit(lastCommit, commitCount)
	r.report.MayOmitLostCommits = r.report.MayOmitLostCommits || r.hasNewBase && !isKnown
	return errors.Join(err, kv.ScanCorrected(r.ctx, r.damaged, func(target kv.Space, key []byte, entry damage.Entry) {
		if entry.IsUnconfirmed {
			return
		}
		value := entry.Value
		if target.Kind == kv.FormatKey[0] && bytes.Equal(target.GetKey(key), kv.FormatKey) {
			r.initialFormatVersion = store.DecodeInitialFormatVersion(value)
			r.formatVersion = max(r.formatVersion, store.DecodeFormatVersion(value))
		}
		switch target {
		case kv.EpochSpace:
			if record, err := epochstore.DecodeRecord(key, value); err == nil {
				r.addCommit(record.Continues)
				evidence := r.addCommit(record.GetTip())
				order := cmp.Compare(record.Last+record.Pruned, evidence.record.Last+evidence.record.Pruned)
				if cmp.Or(order, cmp.Compare(entry.SequenceNumber, evidence.recordSequenceNumber)) > 0 {
					evidence.record, evidence.recordSequenceNumber = record.EpochRecord, entry.SequenceNumber
				}
			}
		case kv.UnconfirmedSpace, kv.ConfirmedSpace:
			if target == kv.ConfirmedSpace && value == nil {
				return
			}
			evidence, confirmed := r.getEpoch(causal.Epoch(binary.BigEndian.Uint64(key))), uint64(math.MaxUint64)
			if value != nil {
				confirmed = binary.BigEndian.Uint64(value)
			}
			if !evidence.isConfirmationCurrent {
				evidence.isWrittenHere, evidence.confirmedSequence = true, max(evidence.confirmedSequence, confirmed)
			}
		}
	}))
}

// restoreLocalValues copies the latest readable version of each value that does not replicate.
func (r *storeRepair) restoreLocalValues() error {
	latest := map[string]damage.Entry{}
	err := kv.ScanCorrected(r.ctx, r.damaged, func(target kv.Space, key []byte, entry damage.Entry) {
		if target == kv.LocalSpace && !entry.IsUnconfirmed && entry.SequenceNumber >= latest[string(key)].SequenceNumber {
			latest[string(key)] = damage.Entry{Value: bytes.Clone(entry.Value), SequenceNumber: entry.SequenceNumber}
		}
	})
	for key, entry := range latest {
		err = errors.Join(err, r.target.SetLocal(key, entry.Value, false))
	}
	return err
}
