package evidence

import (
	"context"
	"errors"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
)

// ListMentionedEpochs returns the epochs that the rows, the schema and the log of directory name. A scoped store has no record of most.
func ListMentionedEpochs(ctx context.Context, directory damage.Directory) ([]causal.Epoch, error) {
	mentioned := causal.Coverage{}
	addVersions := func(versions []merge.Version) {
		for index := range versions {
			mentioned.Add(versions[index].Dot)
		}
	}
	rowsErr := ScanRows(ctx, directory, func(_ derive.RowID, _ *merge.Record, versions []merge.Version, records []merge.Supersession) {
		addVersions(versions)
		for _, record := range records {
			mentioned.Add(record.By.Dot)
			addVersions(record.Versions)
		}
	}, func(key, value []byte) {
		if record, err := store.DecodeSchemaRecord(key, value); err == nil {
			mentioned.Add(record.Dot)
		}
	})
	entries, err := LoadLogEntries(ctx, directory, func(causal.Range) bool { return true })
	for _, entry := range entries {
		for _, header := range entry.DecodeHeaders() {
			for _, dot := range append([]causal.Dot{header.Dot, header.GetPredecessor()}, header.Parents...) {
				mentioned.Add(dot)
			}
		}
		for _, read := range entry.DecodeCommits() {
			for operation, err := range commit.ReadOperations(read.Body) {
				for index := 0; err == nil && index < len(operation.Supersedes); index++ {
					mentioned.Add(operation.Supersedes[index].ID.Dot)
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(mentioned)), errors.Join(rowsErr, err)
}
