package conflict

import (
	"context"
	"math"
	"strings"

	"meshdb/internal/history"
	"meshdb/internal/history/schemachange"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
)

// pageCursor counts the conflicts of a scan, of which only those on Page are visited.
type pageCursor struct {
	history.Page
	conflictCount int
	// unattributedCount is Listing.UnattributedCount.
	unattributedCount int
}

// getRemainingRange returns the page's first and end index among the conflicts that are not counted yet.
func (c *pageCursor) getRemainingRange() (firstIndex, endIndex int) {
	if firstIndex = c.Offset - c.conflictCount; c.Limit == 0 || firstIndex > math.MaxInt-c.Limit {
		return firstIndex, math.MaxInt
	}
	return firstIndex, firstIndex + c.Limit
}

// scan calls visit for each conflict that passes filter: those between schema changes, and then those of rows, by table ID.
func (r *reader) scan(ctx context.Context, filter Filter, visit func(*openConflict) error) error {
	return r.scanPage(ctx, filter, &pageCursor{}, visit)
}

// scanPage is scan for one page. Unless filter needs a contentFilter, it decodes no conflict of another page, row or value.
func (r *reader) scanPage(ctx context.Context, filter Filter, cursor *pageCursor, visit func(*openConflict) error) error {
	selected, err := r.parseFilter(filter)
	if err != nil {
		return err
	}
	visitSelected := func(open *openConflict) error {
		if cursor.conflictCount++; !cursor.Contains(cursor.conflictCount - 1) {
			return nil
		}
		return visit(open)
	}
	content := contentFilter{
		ctx: ctx, view: r.view, commit: selected.commit, words: strings.Fields(strings.ToLower(filter.Search)),
		authors: history.NewAuthorMatcher(r.view, filter.AuthorFilter), visit: visitSelected, unattributedCount: &cursor.unattributedCount,
	}
	content.authors.PendingPositions = r.pendingPositions
	candidates := conflictBatcher{handleBatch: content.filterBatch}
	visitCandidate := func(open *openConflict) error {
		if err := ctx.Err(); err != nil || !selected.includesKey(open) {
			return err
		}
		if isSelected, err := r.hasRowKey(open, selected.rowKey); !isSelected {
			return err
		}
		if selected.readsContent {
			return candidates.add(open)
		}
		return visitSelected(open)
	}
	if !filter.IsLocal {
		for _, open := range r.listSchemaConflicts() {
			if err := visitCandidate(open); err != nil {
				return err
			}
		}
	}
	visitStored := func(stored store.Conflict) error { return visitCandidate(&openConflict{Conflict: stored}) }
	for _, table := range derive.ListTables(r.view.GetCatalog()) {
		if table.IsLocal == filter.IsLocal && selected.includesTable(table) {
			visit, err := r.skipCopiedLocalRows(table, visitStored)
			if err == nil {
				err = r.scanCandidates(ctx, table, &selected, cursor, visit)
			}
			if err != nil {
				return err
			}
		}
	}
	return candidates.flush()
}

// skipCopiedLocalRows returns visit for the conflicts of table, except the rows of a dropped node-local table that this node has copied.
func (r *reader) skipCopiedLocalRows(table *schema.Table, visit func(store.Conflict) error) (func(store.Conflict) error, error) {
	if !table.IsLocal || table.Drop == nil {
		return visit, nil
	}
	copyClock, err := schemachange.FindLocalCopyClock(r.view, table.ID)
	return func(open store.Conflict) error {
		record, err := r.rows.GetRow(table.ID, open.RowKey)
		if err != nil || len(record.Versions) > 0 && record.Versions[0].Clock < copyClock {
			return err
		}
		return visit(open)
	}, err
}

// scanCandidates calls visit, which filters and counts, for conflicts of table. It adds to cursor the selected ones that it omits.
func (r *reader) scanCandidates(ctx context.Context, table *schema.Table, selected *selection, cursor *pageCursor, visit func(store.Conflict) error) error {
	if selected.rowKey != nil {
		return r.view.ScanRowConflicts(table, selected.rowKey, visit)
	}
	var prefix []byte
	for kind := range merge.ConflictKindCount {
		if kind.String() == selected.kind {
			prefix = []byte{byte(kind)}
		}
	}
	if other := selected.duplicate; other != nil {
		prefix = derive.EncodeConflictKey(other.Conflict.Conflict, other.ConstraintValue, nil)
	}
	if selected.duplicate != nil || selected.readsContent {
		_, err := r.view.ScanConflictRange(ctx, table, prefix, 0, math.MaxInt, visit)
		return err
	}
	firstIndex, endIndex := cursor.getRemainingRange()
	earlierCount := cursor.conflictCount
	cursor.conflictCount += max(0, firstIndex)
	tableCount, err := r.view.ScanConflictRange(ctx, table, prefix, firstIndex, endIndex, visit)
	cursor.conflictCount = earlierCount + tableCount
	return err
}
