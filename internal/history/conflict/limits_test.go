package conflict_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history/conflict"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/storage/store/storetest"
)

// A deletion leaves the losing writes of a group, and a restore repeats them. Each round may add a version
// for each distinct write, and must keep both writes whole.
func TestVersionsOfAGroupGrowLinearly(t *testing.T) {
	t.Parallel()
	const roundCount, distinctWriteCount = 12, 2
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			clinic, laptop := ht.NewClinic(t)
			ht.Insert(clinic, "prescriptions", 99, nil, "first", 1)
			ht.Sync(t, clinic, laptop)
			ht.Update(clinic, "prescriptions", 99, "drug", "second")
			ht.Update(laptop, "prescriptions", 99, "dose", 2)
			ht.Sync(t, clinic, laptop)
			for round := range roundCount {
				deletion := clinic.Write(func(w *storetest.Writer) { w.Remove("prescriptions", 99) })
				if random.IntN(4) == 0 {
					ht.Revert(t, clinic, deletion)
				} else {
					_, err := conflict.ResolveAll(ctx, clinic.Store, conflict.Filter{Kind: "delete"},
						conflict.Request{Action: conflict.ActionRestore})
					require.NoError(t, err)
				}
				conflicts := ht.ListConflicts(t, clinic)
				require.Len(t, conflicts, 2)
				require.LessOrEqual(t, len(ht.ListVersions(t, conflicts[0])), distinctWriteCount*(round+2))
				require.NotContains(t, string(conflicts[0].Detail), `{"dose":1,"drug":"first"}`)
				require.NotContains(t, string(conflicts[0].Detail), `{"dose":2,"drug":"second"}`)
				require.Contains(t, string(conflicts[0].Detail), `{"dose":1,"drug":"second"}`)
				require.Contains(t, string(conflicts[0].Detail), `{"dose":2,"drug":"first"}`)
			}
			ht.Sync(t, clinic, laptop)
		})
	}
}

// expiringContext is canceled from its remainingCount-th call of Err on.
type expiringContext struct {
	context.Context
	remainingCount atomic.Int64
}

func (c *expiringContext) Err() error {
	if c.remainingCount.Add(-1) <= 0 {
		return context.Canceled
	}
	return nil
}

func TestCascadingResolutionStopsWhenCanceled(t *testing.T) {
	const visitCount = 100
	clinic, laptop := ht.NewClinic(t)
	ht.Insert(clinic, "patients", 9, "Ida", nil, nil)
	ht.Sync(t, clinic, laptop)
	for id := range visitCount {
		ht.Insert(clinic, "visits", 1000+id, 9, nil)
	}
	ht.Update(clinic, "patients", 9, "phone", "clinic")
	ht.Update(laptop, "patients", 9, "phone", "laptop")
	ht.Sync(t, clinic, laptop)

	expiring := &expiringContext{Context: t.Context()}
	expiring.remainingCount.Store(visitCount / 2)
	_, err := conflict.Resolve(expiring, clinic.Store, ht.ListConflicts(t, clinic)[0].ID, conflict.Request{Action: conflict.ActionDelete})
	require.ErrorIs(t, err, context.Canceled)
	require.Len(t, ht.ListConflicts(t, clinic), 1)
}
