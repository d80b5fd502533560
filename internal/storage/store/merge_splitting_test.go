package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store/storetest"
)

func TestQueuedLiveTrafficIsMergedWithoutAnIngestion(t *testing.T) {
	t.Parallel()
	const batchCount, rowCount = 7, 1000
	clinic, laptop := newClinicAndLaptop(t)
	var batches []commit.Batch
	for batchIndex := range batchCount {
		before := clinic.GetCoverage()
		clinic.Write(func(w *storetest.Writer) {
			for id := (batchIndex + 1) * rowCount; id < (batchIndex+2)*rowCount; id++ {
				w.Insert("patients", id, id, "name")
			}
		})
		batches = append(batches, clinic.ReadMissing(before)...)
	}
	result, err := laptop.Apply(t.Context(), batches)
	require.NoError(t, err)
	require.Equal(t, batchCount, result.AppliedCount)
	require.Zero(t, laptop.GetDatabase().Metrics().Ingest.Count)
	storetest.RequireConverged(clinic, laptop)
}
