package scoping

import (
	"cmp"
	"encoding/json"
	"maps"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/scope"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
)

// routerStateSpace has the tableRevisions and the checkpoint.
var routerStateSpace = kv.Space{Kind: kv.KindScopeEntry}

const checkpointKey, revisionsKey = "checkpoint", "revisions"

// tableRevisions tells each index which tables it must decide again. It is immutable.
type tableRevisions struct {
	// Revision is the highest of Tables. That of an index without a pass is zero.
	Revision uint64
	Tables   map[commit.TableID]tableRevision
}

type tableRevision struct {
	scope.Signature
	// Revision is that of the last change of the signature, or loss of keys, that can have changed a decision.
	Revision uint64
}

func readRouterState(source *store.Store) (revisions tableRevisions, checkpoint *causal.CommitSet, _ error) {
	encodedRevisions, revisionsErr := source.ReadScopeIndex().Get(routerStateSpace, []byte(revisionsKey))
	encodedVector, vectorErr := source.ReadScopeIndex().Get(routerStateSpace, []byte(checkpointKey))
	if err := cmp.Or(revisionsErr, vectorErr); err != nil || encodedRevisions == nil {
		return revisions, nil, err
	}
	reader := wire.NewReader(encodedVector)
	checkpoint = source.GetGraph().Expand(causal.ReadDots(&reader))
	return revisions, checkpoint, kv.MarkCorrupt(cmp.Or(reader.Finish(), json.Unmarshal(encodedRevisions, &revisions)))
}

// updateRevisions compares the signatures of the tables of shared with the last ones, and completes the owner index of those that need it.
func (r *router) updateRevisions(shared *Membership, lostTables map[commit.TableID]bool) error {
	x, previous := r.indexer, r.revisions
	next := tableRevisions{max(1, previous.Revision), map[commit.TableID]tableRevision{}}
	var scanned []*scope.Rule
	for id, rule := range shared.Rules.ByTable {
		// All records of a new table are in the queue, or lost.
		earlier, isKnown := previous.Tables[id]
		revision := tableRevision{rule.GetSignature(), max(1, earlier.Revision)}
		if previous.Revision > 0 && (lostTables[id] || isKnown && !revision.KeepsDecisionsOf(earlier.Signature)) {
			revision.Revision, next.Revision = previous.Revision+1, previous.Revision+1
		}
		if next.Tables[id] = revision; rule.HasMembers() && (previous.Revision == 0 || lostTables[id] || isKnown && revision.Owners != earlier.Owners) {
			scanned = append(scanned, rule)
		}
	}
	if next.Revision == previous.Revision && maps.EqualFunc(next.Tables, previous.Tables, func(left, right tableRevision) bool {
		return left.Owners == right.Owners && left.Hash() == right.Hash()
	}) {
		return nil
	}
	if err := x.getPool().Run(len(scanned), func(index int) error { return x.indexTableOwners(shared, scanned[index]) }); err != nil {
		return err
	}
	var state kv.Run
	if previous.Revision == 0 {
		state.Add([]byte(checkpointKey), causal.AppendDots(nil, shared.View.GetVector()))
	}
	encoded, err := json.Marshal(next)
	if state.Add([]byte(revisionsKey), encoded); err == nil {
		err = x.store.WriteScopeIndex(x.lifetime, kv.Layer{routerStateSpace: {&state}})
	}
	if err == nil {
		r.revisions = next
	}
	return err
}

// writeCheckpoint records that the owner index and every stored index reflect the commits of vector.
func (x *Indexer) writeCheckpoint(vector causal.Vector) error {
	var state kv.Run
	state.Add([]byte(checkpointKey), causal.AppendDots(nil, vector))
	err := x.store.WriteScopeIndex(x.lifetime, kv.Layer{routerStateSpace: {&state}})
	x.store.SyncScopeIndex()
	return err
}
