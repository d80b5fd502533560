package store

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/kv"
)

// A scoped store shows the rows of its scope at its base, the commit set of its last download, with its tail applied: the whole commits that it holds
// beyond that. Its graph has only the epochs of the scope's own nodes, so that its size does not depend on the fleet.

// scopeStateKey is the key of the ScopeState in kv.LocalSpace.
const scopeStateKey = "scope/base"

// ErrTailRemains reports a download that must include the local commits. Nothing was installed.
var ErrTailRemains = errors.New("the node has commits that the download does not include")

// ScopeState describes the base of a scoped store. It is immutable.
type ScopeState struct {
	Name   string
	Cursor scope.Cursor
	// Heads, CommitCount and Digest are those of a full node with exactly the base.
	Heads       []causal.Dot
	CommitCount uint64
	Digest      causal.Hash
	// Vector is the part of the base that is in the graph, and VectorHashes the chain hash of each of its commits.
	Vector       causal.Vector
	VectorHashes []causal.Hash
	// TakenKeys has the highest AUTO_INCREMENT keys that other nodes have written in this node's ranges.
	TakenKeys []TakenKey
	// outsideCommitCount and digestOffset turn the count and digest of the graph into those of the base and the tail.
	outsideCommitCount uint64
	digestOffset       causal.Hash
	// recentCommits has the last commits of the outside epochs that have grown last.
	recentCommits []causal.Dot
	// formerHeads has the heads at each change of scope, until a base includes them.
	formerHeads []causal.Dot
}

// TakenKey is a value of a table's AUTO_INCREMENT column.
type TakenKey struct {
	Table commit.TableID
	Key   uint64
}

// Append appends the encoding of the exported fields.
func (s *ScopeState) Append(buffer []byte) []byte {
	buffer = causal.AppendDots(s.Cursor.Append(wire.AppendBytes(buffer, s.Name)), s.Heads)
	buffer = causal.AppendDots(append(binary.AppendUvarint(buffer, s.CommitCount), s.Digest[:]...), s.Vector)
	for _, hash := range s.VectorHashes {
		buffer = append(buffer, hash[:]...)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(s.TakenKeys)))
	for _, taken := range s.TakenKeys {
		buffer = binary.AppendUvarint(binary.BigEndian.AppendUint64(buffer, uint64(taken.Table)), taken.Key)
	}
	return buffer
}

// ListRecentCommits returns commits of the base that the graph lacks, one for each recent epoch.
func (s *ScopeState) ListRecentCommits() []causal.Dot { return s.recentCommits }

// ReadScopeState is the inverse of ScopeState.Append.
func ReadScopeState(reader *wire.Reader) *ScopeState {
	s := &ScopeState{Name: reader.ReadString(), Cursor: scope.ReadCursor(reader), Heads: causal.ReadDots(reader), CommitCount: reader.ReadUvarint()}
	s.Digest, s.Vector = readHash(reader), causal.ReadDots(reader)
	for range s.Vector {
		s.VectorHashes = append(s.VectorHashes, readHash(reader))
	}
	for range reader.ReadCount() {
		s.TakenKeys = append(s.TakenKeys, TakenKey{commit.TableID(reader.ReadUint64()), reader.ReadUvarint()})
	}
	return s
}

func readHash(reader *wire.Reader) (hash causal.Hash) {
	copy(hash[:], reader.ReadFixed(len(hash)))
	return hash
}

func loadScopeState(reader pebble.Reader) (*ScopeState, error) {
	encoded, err := kv.GetValue(reader, kv.LocalSpace.GetKey([]byte(scopeStateKey)))
	if encoded == nil {
		return nil, err
	}
	decoder := wire.NewReader(encoded)
	state := ReadScopeState(&decoder)
	state.outsideCommitCount, state.digestOffset, state.recentCommits = decoder.ReadUvarint(), readHash(&decoder), causal.ReadDots(&decoder)
	if len(decoder.Remaining()) > 0 {
		state.formerHeads = causal.ReadDots(&decoder)
	}
	return state, kv.MarkCorrupt(decoder.Finish())
}

func (s *ScopeState) encodeStored() []byte {
	encoded := causal.AppendDots(append(binary.AppendUvarint(s.Append(nil), s.outsideCommitCount), s.digestOffset[:]...), s.recentCommits)
	if len(s.formerHeads) > 0 {
		encoded = causal.AppendDots(encoded, s.formerHeads)
	}
	return encoded
}

// GetScope returns nil on a full node, and before a scoped node's first download.
func (v *View) GetScope() *ScopeState { return v.summary.scope }

// SelectBase returns the commits of a scoped store's graph that its base has.
func (v *View) SelectBase() *causal.CommitSet {
	if v.summary.scope == nil {
		return v.Store.graph.NewSet(nil)
	}
	return v.Store.graph.Expand(v.summary.scope.Vector)
}

// ListTail returns the commits of a scoped store that its base lacks. A full node has no tail.
func (v *View) ListTail() []causal.Range {
	if !v.state.IsScoped {
		return nil
	}
	return v.SelectCommits().ListMissing(v.SelectBase())
}

// HasTailOfFormerScope reports whether the tail of a scoped store has a commit from before a change of scope. No other scoped node may receive it.
func (v *View) HasTailOfFormerScope() bool {
	return v.summary.scope != nil && slices.ContainsFunc(v.summary.scope.formerHeads, v.IsInTail)
}

// baseChange is the part of an admission that only a scope's download has.
type baseChange struct {
	state                    *ScopeState
	addedHeads, removedHeads []causal.Dot
	// localValues and settings replace the stored values. Nil deletes one.
	localValues, settings map[string][]byte
}

// BaseReplacement receives what accompanies the new base of a scoped store.
type BaseReplacement struct {
	change  *baseChange
	view    *View
	outside causal.Coverage // of AddOutsideCommit
}

// SetLocal is Store.SetLocal within the ingestion.
func (r BaseReplacement) SetLocal(key string, value []byte) { r.change.localValues[key] = value }

// ReplaceSetting stores version whatever the store has. Nil removes the setting without a trace.
func (r BaseReplacement) ReplaceSetting(key string, version *SettingVersion) {
	if r.change.settings[key] = nil; version != nil {
		r.change.settings[key] = version.encode()
	}
}

// ReplaceBase makes state, whose highest clock is given, the base of a scoped store. It follows the last SetEpoch. tail has the commits of the
// ingestion's view that state lacks.
func (i *Ingestion) ReplaceBase(state ScopeState, clock causal.Clock, tail []commit.Commit) (BaseReplacement, error) {
	view, admitted := i.job.Base, i.job.admission
	// Local commits change both sides of the offsets alike, so the view's paths serve.
	trial := admission{Records: admitted.Records}
	if err := trial.extendPaths(view.summary.paths, view.NewGraph(), nil); err != nil {
		return BaseReplacement{}, err
	}
	paths := trial.extension.ApplyTo(view.summary.paths)
	state.outsideCommitCount = state.CommitCount + uint64(len(tail)) - paths.CountCommits()
	state.digestOffset = state.digestWithTail(tail).Xor(digestCommitSet(view.summary.commitSet.Xor(trial.extension.HashChange), paths))

	change := &baseChange{state: &state, localValues: map[string][]byte{}, settings: map[string][]byte{}}
	referenced, isInTail := causal.Coverage{}, map[causal.Dot]bool{}
	for index := range tail {
		isInTail[tail[index].Dot] = true
		for _, dependency := range append(slices.Clip(tail[index].Parents), tail[index].GetPredecessor()) {
			referenced.Add(dependency)
		}
	}
	change.addedHeads = slices.DeleteFunc(slices.Clone(state.Heads), func(head causal.Dot) bool {
		return referenced.Covers(head) || slices.Contains(view.GetHeads(), head)
	})
	change.removedHeads = slices.DeleteFunc(slices.Clone(view.GetHeads()), func(head causal.Dot) bool { return isInTail[head] || slices.Contains(state.Heads, head) })
	if previous := view.GetScope(); previous != nil {
		state.recentCommits = slices.Clone(previous.recentCommits)
		state.formerHeads = slices.DeleteFunc(slices.Clone(previous.formerHeads), func(head causal.Dot) bool { return !isInTail[head] })
		if previous.Name != state.Name { // the install cannot hide the rows of a commit that overlaps it; see Store.IngestExclusively
			i.job.validateReplay = func(group *localGroup) error {
				if slices.ContainsFunc(group.commits, isReplicatedCommit) {
					return ErrTailRemains
				}
				return nil
			}
		}
	}
	i.job.Result.After.IsInTail = func(dot causal.Dot) bool { return isInTail[dot] }
	admitted.base, admitted.Clock = change, clock
	return BaseReplacement{change, view, causal.Coverage{}}, nil
}

// digestWithTail returns the digestCommitSet of a full node that has the base and tail.
func (s *ScopeState) digestWithTail(tail []commit.Commit) causal.Hash {
	digest, isContinued := s.Digest, map[causal.Dot]bool{}
	toggleTip := func(hash causal.Hash) { digest = digest.Xor(hash).Xor(hash.Abbreviate()) }
	for index := range tail {
		digest, isContinued[tail[index].GetPredecessor()] = digest.Xor(tail[index].PreviousHash.Xor(tail[index].Hash).Abbreviate()), true
	}
	for index := range tail {
		if !isContinued[tail[index].Dot] {
			toggleTip(tail[index].Hash)
		}
	}
	for index, tip := range s.Vector {
		if isContinued[tip] {
			toggleTip(s.VectorHashes[index])
		}
	}
	return digest
}

// write adds the change to batch, and updates next. previous is the summary of the last write.
func (c *baseChange) write(batch *pebble.Batch, previous, next *summary) (err error) {
	if previous.scope != nil && previous.scope.Name != c.state.Name {
		c.state.formerHeads = slices.Clone(previous.heads)
	}
	next.scope, next.heads = c.state, slices.Concat(previous.heads, c.addedHeads)
	next.heads = slices.DeleteFunc(next.heads, func(head causal.Dot) bool { return slices.Contains(c.removedHeads, head) })
	slices.SortFunc(next.heads, causal.Dot.Compare)
	c.localValues[scopeStateKey] = c.state.encodeStored()
	for key, value := range c.localValues {
		err = errors.Join(err, kv.WriteOrDelete(batch, kv.LocalSpace.GetKey([]byte(key)), value))
	}
	for key, value := range c.settings {
		next.countSettingWrite(key)
		err = errors.Join(err, kv.WriteOrDelete(batch, kv.SettingSpace.GetKey([]byte(key)), value))
	}
	return err
}
