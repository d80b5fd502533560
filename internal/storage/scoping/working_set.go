package scoping

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/kv"
)

var errWorkingSetFull = errors.New("the working set is full")

// listIndexedKeys is the argument of store.Store.SelectWorkingSet. It reads the stored indexes, that of the shared tables and then the most recently used first, and takes no lock.
func (x *Indexer) listIndexedKeys(_ context.Context, visit func(table commit.TableID, birthKey []byte) (needsMore bool)) error {
	states, err := x.listStates()
	getRank := func(state indexState) time.Duration {
		if state.name == sharedName {
			return math.MaxInt64
		}
		return state.lastUsedAge
	}
	slices.SortStableFunc(states, func(left, right indexState) int { return cmp.Compare(getRank(right), getRank(left)) })
	for index := 0; index < len(states) && err == nil; index++ {
		err = x.store.ReadScopeIndex().ScanPrefix(kv.Space{Kind: kv.KindScopeEntry, ID: getIndexID(states[index].name)}, nil, func(key, _ []byte) error {
			if !visit(commit.TableID(binary.BigEndian.Uint64(key)), key[8:]) {
				return errWorkingSetFull
			}
			return nil
		})
	}
	if errors.Is(err, errWorkingSetFull) {
		return nil
	}
	return err
}
