package repair

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"meshdb/internal/causal"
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

// getLastHeldElsewhere returns the last sequence number of an epoch that another node is known to hold.
func (r *storeRepair) getLastHeldElsewhere(epoch causal.Epoch) uint64 {
	switch evidence := r.getEpoch(epoch); {
	case evidence.record.Node != "" && evidence.record.Node != r.Store.Node:
		return math.MaxUint64
	case evidence.isWrittenHere:
		return evidence.confirmedSequence
	default:
		return evidence.record.Pruned
	}
}

func (r *storeRepair) loadEpochs() error {
	lastCommit, isKnown, err := r.damaged.ReadLastCommit()
	r.addCommit(lastCommit)
	r.report.MayOmitLostCommits = r.report.MayOmitLostCommits || r.hasNewBase && !isKnown
	return errors.Join(err, kv.ScanDamaged(r.ctx, r.damaged, func(target kv.Space, key, value []byte) {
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
