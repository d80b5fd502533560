package history

import (
	"slices"
	"sync"

	"meshdb/internal/history/changeset"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// competingCommits holds the commits outside a span whose versions decide what a changed cell shows, although the span
// did not supersede them. A rewind keeps the versions of a pruned commit, so the diff is right only if that arrived earlier.
type competingCommits struct {
	mutex sync.Mutex
	dots  map[causal.Dot]bool
}

// addRow adds the competitors for row, which comparison has loaded.
func (c *competingCommits) addRow(table *schema.Table, row *changeset.Row, comparison *recordComparison) error {
	var written merge.Record
	var supersededColumns []commit.ColumnID
	operation, after := &comparison.operation, &comparison.rows[1]
	for _, encoded := range row.Operations {
		if err := encoded.Decode(operation); err != nil {
			return err
		}
		written.Apply(operation, merge.GetStamp(encoded.Header))
		written.History.Reset()
		for _, reference := range operation.Supersedes {
			if !slices.Contains(supersededColumns, reference.Column) {
				supersededColumns = append(supersededColumns, reference.Column)
			}
		}
	}
	// Another commit's presence matters if it deletes the row, replaces it, or shows it despite the span's deletion.
	for _, presence := range after.GetPresence() {
		isReplaced := func(version merge.Version) bool { return version.Generation < presence.Generation }
		isHidden := func(version merge.Version) bool { return presence.Covers(version.Generation) }
		if slices.ContainsFunc(written.Versions, isHidden) || !presence.IsDeletion() && written.HasDeletion() || slices.ContainsFunc(written.Versions, isReplaced) {
			c.addCompetitor(&presence, comparison)
		}
	}
	for _, column := range table.Columns {
		if len(written.GetRegister(column.ID)) > 0 || slices.Contains(supersededColumns, column.ID) {
			for side := range comparison.rows {
				for row := range comparison.rows[side].IterateRows() {
					c.addCompetitor(row.FindShown(table, column), comparison)
				}
			}
		}
	}
	for _, version := range after.GetRegister(commit.KeyColumn) {
		if written.HasKeyVersion() {
			c.addCompetitor(&version, comparison)
		}
	}
	return nil
}

// addCompetitor records the commit of version, which can be nil, if the row has version on both sides of the span.
func (c *competingCommits) addCompetitor(version *merge.Version, comparison *recordComparison) {
	if version != nil && hasVersion(&comparison.rows[0], version) && hasVersion(&comparison.rows[1], version) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.dots[version.Dot] = true
	}
}

func hasVersion(row *merge.Record, version *merge.Version) bool {
	return slices.ContainsFunc(row.GetRegister(version.Column), func(held merge.Version) bool { return held.GetID() == version.GetID() })
}
