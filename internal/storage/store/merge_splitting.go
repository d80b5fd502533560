package store

import "meshdb/internal/model/commit"

const (
	// maxSplitMergeWeight is about the most operations whose writes fit a Pebble batch.
	maxSplitMergeWeight = 3072
	// Large operations weigh 1 for each splitMergeWeightBytes.
	splitMergeWeightBytes = 512
)

// countNextMergeBatches returns how many leading batches form the next merge job of an Apply.
//
// An ingestion adds two sublevels, whose compaction rewrites the base level. So live traffic that has queued up is merged in
// several jobs that each fit a Pebble batch, until it amounts to a large merge.
func countNextMergeBatches(batches []commit.Batch) int {
	leadingCount, totalWeight := 1, 0
	for index, batch := range batches {
		size := batch.GetSize()
		weight := max(size.OperationCount, size.DecodedBytes/splitMergeWeightBytes)
		if totalWeight += weight; totalWeight >= minLargeOperationCount || weight > 2*maxSplitMergeWeight {
			return len(batches)
		} else if totalWeight <= maxSplitMergeWeight {
			leadingCount = index + 1
		}
	}
	return leadingCount
}
