package evidence

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/epochstore"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/migration"
	"meshdb/internal/storage/store"
)

// Epoch combines all that the damaged files say of one epoch.
type Epoch struct {
	// Record is the latest readable one. It is zero if there is none.
	Record causal.EpochRecord
	// recordSequenceNumber is the damage.Entry.SequenceNumber of record. It orders records that differ only in KeptCount.
	recordSequenceNumber uint64
	// LastSequence is the highest one that anything mentions.
	LastSequence uint64
	// isWrittenHere is true if the files prove it. Another node then holds the commits through confirmedSequence.
	isWrittenHere     bool
	confirmedSequence uint64
	// isConfirmationCurrent is true if no file has a later confirmedSequence. An earlier one can be higher.
	isConfirmationCurrent bool
	// isOnOwnPath is true if the last commit of this disk's node continues the epoch. isOfOtherStore is true if the
	// files or the target prove, without record, that another node wrote it, or that it is in a branch's base.
	isOnOwnPath, isOfOtherStore bool
}

func (e *Evidence) getEpoch(epoch causal.Epoch) *Epoch {
	if e.Epochs[epoch] == nil {
		e.Epochs[epoch] = new(Epoch)
	}
	return e.Epochs[epoch]
}

func (e *Evidence) addCommit(dot causal.Dot) *Epoch {
	known := e.getEpoch(dot.Epoch)
	known.LastSequence = max(known.LastSequence, dot.Sequence)
	return known
}

// AddLastCommit adds a commit that was the last of this disk's node, when the store held commitCount commits.
func (e *Evidence) AddLastCommit(dot causal.Dot, commitCount uint64) {
	if e.CommitCount = max(e.CommitCount, commitCount); !dot.IsZero() {
		e.addCommit(dot)
		e.lastCommits = append(e.lastCommits, dot)
	}
}

// AddHeader adds the commit of header, which replaces an unreadable record if header is the first of its epoch.
func (e *Evidence) AddHeader(header *commit.Header) {
	if known := e.addCommit(header.Dot); header.Dot.Sequence == 1 && known.Record.Node == "" {
		known.Record = causal.EpochRecord{Epoch: header.Dot.Epoch, Node: header.Node, Continues: header.Continues}
		e.addCommit(header.Continues)
	}
}

// AddBranchBase adds the heads that a branch was created from.
func (e *Evidence) AddBranchBase(heads []causal.Dot) {
	for _, head := range heads {
		e.addCommit(head).isOfOtherStore = true
	}
}

// AddConfirmations reads which of this node's commits are confirmed from clone, an open copy of the damaged store. Before
// format 3, a wholly confirmed epoch left no trace in the files.
func (e *Evidence) AddConfirmations(clone *store.Store) {
	_, isRolledBack := clone.GetDamage().Find(damage.EffectRolledBack)
	checkReads := clone.GetGraph().WatchReads()
	confirmed, records := clone.GetGraph().SelectAll().ToCoverage(), clone.GetGraph().ListRecords()
	if checkReads() != nil {
		return // ScanEpochs reads what is intact, as for a store that does not open
	}
	confirmed.Truncate(clone.ListUnconfirmed())
	for _, record := range records {
		if record.Node == e.Node {
			known := e.addCommit(record.GetTip())
			known.isWrittenHere, known.confirmedSequence, known.isConfirmationCurrent = true, confirmed[record.Epoch], !isRolledBack
		}
	}
}

// ScanEpochs adds the epoch records, confirmations and format versions of directory.
func (e *Evidence) ScanEpochs(ctx context.Context, directory damage.Directory) (isLastCommitKnown bool, _ error) {
	lastCommit, commitCount, isKnown, err := directory.ReadLastCommit()
	e.AddLastCommit(lastCommit, commitCount)
	return isKnown, errors.Join(err, kv.ScanCorrected(ctx, directory, func(target kv.Space, key []byte, entry damage.Entry) {
		if entry.IsUnconfirmed {
			return
		}
		value := entry.Value
		if target.Kind == kv.FormatKey[0] && bytes.Equal(target.GetKey(key), kv.FormatKey) {
			format, _ := migration.DecodeFormat(value) // a newer format can have further fields
			e.InitialFormatVersion, e.FormatVersion = format.InitialVersion, max(e.FormatVersion, format.Version)
		}
		switch target {
		case kv.EpochSpace:
			if record, err := epochstore.DecodeRecord(key, value); err == nil {
				e.addCommit(record.Continues)
				known := e.addCommit(record.GetTip())
				order := cmp.Compare(record.Last+record.Pruned, known.Record.Last+known.Record.Pruned)
				if cmp.Or(order, cmp.Compare(entry.SequenceNumber, known.recordSequenceNumber)) > 0 {
					known.Record, known.recordSequenceNumber = record.EpochRecord, entry.SequenceNumber
				}
			}
		case kv.UnconfirmedSpace, kv.ConfirmedSpace:
			if target == kv.ConfirmedSpace && value == nil {
				return
			}
			known, confirmed := e.getEpoch(causal.Epoch(binary.BigEndian.Uint64(key))), uint64(math.MaxUint64)
			if value != nil {
				confirmed = binary.BigEndian.Uint64(value)
			}
			if !known.isConfirmationCurrent {
				known.isWrittenHere, known.confirmedSequence = true, max(known.confirmedSequence, confirmed)
			}
		}
	}))
}

// BuildOriginalGraph returns the ancestry of the epochs that the damaged files or the target know.
func (e *Evidence) BuildOriginalGraph() causal.Records {
	graph := causal.Records{}
	for epoch, known := range e.Epochs {
		graph[epoch] = known.Record
	}
	for _, record := range e.held {
		graph[record.Epoch] = record
	}
	return graph
}

// GetMentionedCoverage returns the commits that the damaged files mention, and their predecessors.
func (e *Evidence) GetMentionedCoverage() causal.Coverage {
	var tips causal.Vector
	for epoch, known := range e.Epochs {
		tips = append(tips, causal.Dot{Epoch: epoch, Sequence: known.LastSequence})
	}
	return e.BuildOriginalGraph().Expand(tips)
}

// CountUnnamedCommits returns how many commits of the damaged store neither its files nor held mention, at least.
func (e *Evidence) CountUnnamedCommits(held causal.Coverage) uint64 {
	known := e.GetMentionedCoverage()
	for epoch, sequence := range held {
		known.Add(causal.Dot{Epoch: epoch, Sequence: sequence})
	}
	return e.CommitCount - min(e.CommitCount, uint64(causal.CountCommits(known.ListMissing(nil))))
}

// FindPredecessor returns the commit before dot on its node's path, or the zero Dot if that is unknown.
func (e *Evidence) FindPredecessor(dot causal.Dot) causal.Dot {
	if dot.Sequence > 1 {
		return causal.Dot{Epoch: dot.Epoch, Sequence: dot.Sequence - 1}
	}
	return e.findEpoch(dot.Epoch).Record.Continues
}

// findEpoch returns the zero Epoch if nothing mentions epoch.
func (e *Evidence) findEpoch(epoch causal.Epoch) *Epoch {
	return cmp.Or(e.Epochs[epoch], new(Epoch))
}
