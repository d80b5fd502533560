package store

import "meshdb/internal/commit"

// maxSplitMergeOperationCount is about the most operations whose writes stay below maxBatchEntryCount.
const maxSplitMergeOperationCount = 3072

// countNextMergeBatches returns how many leading batches form the next merge job of an Apply.
//
// An ingestion adds two sublevels, whose compaction rewrites the base level. So live traffic that has queued up is merged in
// several jobs that each fit a Pebble batch, until it amounts to a large merge.
func countNextMergeBatches(batches []commit.Batch) int {
	leadingCount, operationCount := 1, 0
	for index, batch := range batches {
		size := batch.GetSize()
		if operationCount += size.OperationCount; operationCount >= minLargeOperationCount || size.OperationCount > 2*maxSplitMergeOperationCount {
			return len(batches)
		} else if operationCount <= maxSplitMergeOperationCount {
			leadingCount = index + 1
		}
	}
	return leadingCount
}
