package store

import (
	"slices"
	"sync"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/derive"
)

// maxEvictedInsertCount bounds the memory of evictedInserts. From there on, any commit opens a new epoch.
const maxEvictedInsertCount = 4096

// evictedInserts has the keys that a download has evicted during one epoch of a scoped node, if their insert is of that epoch or has tag zero.
// The epoch's edits and children of such a row store no merge.Tag, so they would mean a later insert of the key, unless that has a new epoch.
type evictedInserts struct {
	mutex sync.Mutex
	epoch causal.Epoch
	keys  map[derive.RowID]bool
	// endsEpoch is true if any commit must open a new epoch.
	endsEpoch bool
}

// RecordEviction precedes the removal of record, at id. It is safe for concurrent use.
func (r BaseReplacement) RecordEviction(id derive.RowID, record *merge.Record) {
	e, epoch := &r.view.Store.evictedInserts, r.view.Store.GetLocalEpoch()
	if epoch == 0 || !slices.ContainsFunc(record.GetPresence(), func(version merge.Version) bool {
		return (version.GetOrigin().Epoch == epoch || !version.HasFlag(merge.FlagTagged)) && !version.HasGeneratedKey()
	}) {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.selectEpochLocked(epoch); !e.endsEpoch {
		e.keys[id] = true
		e.endsEpoch = len(e.keys) >= maxEvictedInsertCount
	}
}

// RecordPartialRecord precedes the replacement of held, at id, by received. If that has only an insert with tag zero, and omits one of the node's
// epoch, the epoch's edits and children of the row would store no tag, and so mean the omitted insert. It is safe for concurrent use.
func (r BaseReplacement) RecordPartialRecord(id derive.RowID, held, received *merge.Record) {
	e, epoch := &r.view.Store.evictedInserts, r.view.Store.GetLocalEpoch()
	if epoch == 0 || received.ListVerdictGenerations(merge.VerdictPartial) == nil {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.epoch == epoch && e.keys[id] || slices.ContainsFunc(held.GetPresence(), func(version merge.Version) bool {
		return version.GetOrigin().Epoch == epoch && !received.HasPresenceFrom(version.GetOrigin())
	}) {
		e.selectEpochLocked(epoch)
		e.endsEpoch = true
	}
}

func (e *evictedInserts) selectEpochLocked(epoch causal.Epoch) {
	if e.epoch != epoch {
		e.epoch, e.keys, e.endsEpoch = epoch, map[derive.RowID]bool{}, false
	}
}

// hasKeysOf reports whether needsNewEpoch can be true for epoch.
func (e *evictedInserts) hasKeysOf(epoch causal.Epoch) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.epoch == epoch
}

// needsNewEpoch reports whether a commit of group can repeat an insert of epoch.
func (e *evictedInserts) needsNewEpoch(epoch causal.Epoch, group []*localCommit) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.epoch != epoch {
		return false
	}
	for _, local := range group {
		for reader := wire.NewReader(local.commit.Body); len(reader.Remaining()) > 0; {
			if table, key, _ := commit.ReadEnvelope(&reader); e.keys[derive.RowID{Table: table, Key: string(key)}] {
				return true
			}
		}
	}
	return e.endsEpoch
}
