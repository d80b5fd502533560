package repair

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/kv"
	"meshdb/internal/store"
)

// epochEvidence combines all that the damaged files say of one epoch.
type epochEvidence struct {
	// record is the latest readable one. It is zero if there is none.
	record causal.EpochRecord
	// lastSequence is the highest one that anything mentions.
	lastSequence uint64
	// isWrittenHere is true if the files prove it. Another node then holds the commits through confirmedSequence.
	isWrittenHere     bool
	confirmedSequence uint64
	// isOnOwnPath is true if the last commit of this disk's node continues the epoch. isOfOtherStore is true if the
	// files prove, without a record, that another node wrote it, or that it is in a branch's base.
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

func (r *storeRepair) addLastCommit(dot causal.Dot) {
	if !dot.IsZero() {
		r.addCommit(dot)
		r.lastCommits = append(r.lastCommits, dot)
	}
}

// addHeader takes the place of an unreadable record if header is the first of its epoch.
func (r *storeRepair) addHeader(header *commit.Header) {
	if evidence := r.addCommit(header.Dot); header.Dot.Sequence == 1 && evidence.record.Node == "" {
		evidence.record = causal.EpochRecord{Epoch: header.Dot.Epoch, Node: header.Node, Continues: header.Continues}
		r.addCommit(header.Continues)
	}
}

// buildOriginalGraph returns the ancestry of the epochs that the damaged files or the target know.
func (r *storeRepair) buildOriginalGraph() *causal.Graph {
	graph := causal.NewGraph()
	for _, evidence := range r.epochs {
		graph.Update(slices.Values([]causal.EpochRecord{evidence.record}))
	}
	graph.Update(slices.Values(r.target.GetGraph().ListRecords()))
	return graph
}

func (r *storeRepair) getOriginalCoverage() causal.Coverage {
	var tips causal.Vector
	for epoch, evidence := range r.epochs {
		tips = append(tips, causal.Dot{Epoch: epoch, Sequence: evidence.lastSequence})
	}
	original := r.buildOriginalGraph().Expand(tips)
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
		record, _ := graph.GetRecord(epoch)
		r.getEpoch(epoch).isOnOwnPath, isPathKnown = true, isPathKnown && record.Node != ""
	}
	for dot, salvaged := range r.salvaged {
		for _, parent := range salvaged.header.Parents {
			if evidence := r.getEpoch(parent.Epoch); isPathKnown && path.Covers(dot) && !evidence.isOnOwnPath && !evidence.isWrittenHere {
				evidence.isOfOtherStore = true
			}
		}
	}
}

// getLastHeldElsewhere returns the last sequence number of an epoch that another node is known to hold.
func (r *storeRepair) getLastHeldElsewhere(epoch causal.Epoch) uint64 {
	switch evidence := r.getEpoch(epoch); {
	case evidence.isOfOtherStore, evidence.record.Node != "" && evidence.record.Node != r.Store.Node:
		return math.MaxUint64
	case r.Branch != nil:
		return 0
	case evidence.isWrittenHere:
		return evidence.confirmedSequence
	default:
		return evidence.record.Pruned
	}
}

func (r *storeRepair) loadEpochs() error {
	lastCommit, isKnown, err := r.damaged.ReadLastCommit()
	r.addLastCommit(lastCommit)
	r.report.MayOmitLostCommits = r.report.MayOmitLostCommits || r.hasNewBase && !isKnown
	return errors.Join(err, kv.ScanDamaged(r.ctx, r.damaged, func(target kv.Space, key, value []byte) {
		if target.Kind == kv.FormatKey[0] && bytes.Equal(target.GetKey(key), kv.FormatKey) {
			r.initialFormatVersion = store.DecodeInitialFormatVersion(value)
		}
		switch target {
		case kv.EpochSpace:
			if record, err := store.DecodeEpochRecord(key, value); err == nil {
				r.addCommit(record.Continues)
				if evidence := r.addCommit(record.GetTip()); record.Last+record.Pruned > evidence.record.Last+evidence.record.Pruned {
					evidence.record = record
				}
			}
		case kv.UnconfirmedSpace:
			evidence, confirmed := r.getEpoch(causal.Epoch(binary.BigEndian.Uint64(key))), uint64(math.MaxUint64)
			if value != nil {
				confirmed = binary.BigEndian.Uint64(value)
			}
			evidence.isWrittenHere, evidence.confirmedSequence = true, max(evidence.confirmedSequence, confirmed)
		}
	}))
}

// restoreLocalValues copies the values that do not replicate. Of several, that of the newest file stays.
func (r *storeRepair) restoreLocalValues() error {
	values := map[string][]byte{}
	err := kv.ScanDamaged(r.ctx, r.damaged, func(target kv.Space, key, value []byte) {
		if target == kv.LocalSpace {
			values[string(key)] = bytes.Clone(value)
		}
	})
	for key, value := range values {
		err = errors.Join(err, r.target.SetLocal(key, value, false))
	}
	return err
}
