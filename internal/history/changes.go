package history

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/base/wire"
	"meshdb/internal/history/changeset"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
)

// maxDiffWeight bounds the operations of a diff, which are in memory together, at about 1 GiB.
const maxDiffWeight = 5_000_000

// CommitDetail is a commit with one page of its changes.
type CommitDetail struct {
	Commit Commit `json:"commit"`
	// RevertedBy is the revert that is in effect, if there is one.
	RevertedBy causal.Dot `json:"reverted_by,omitzero"`
	Changes
}

// ShowCommit returns a commit with the values before and after it.
func ShowCommit(ctx context.Context, view *store.View, id string, filter ChangeFilter) (detail CommitDetail, err error) {
	dot, err := ParseCommitID(id)
	if err != nil {
		return detail, err
	}
	shown, err := view.GetCommit(dot)
	if err != nil {
		return detail, classifyLogError(err, ErrNotFound)
	}
	detail.Commit = describeHeader(view, &shown.Header)
	if detail.RevertedBy, err = findRevert(view, dot); err != nil {
		return detail, err
	}
	chunks, err := detail.start(view, []commit.Commit{*shown}, filter)
	if err != nil {
		return detail, err
	}
	var operation commit.Operation
	var effect merge.Effect
	describeRow := func(table *schema.Table, row *changeset.Row, timeline *merge.Timeline) (RowChange, error) {
		if err := row.Operations[0].Decode(&operation); err != nil {
			return RowChange{}, err
		}
		// The only error is a collected prior value, which the result reports.
		_ = timeline.LoadEffect(&effect, &operation, merge.GetStamp(&shown.Header))
		return describeEffect(table, &effect), nil
	}
	err = detail.addPage(ctx, view, view.GetCatalog(), chunks, filter.Page, describeRow)
	return detail, err
}

// start sets the schema changes of commits that pass filter, and returns their rows that do.
func (c *Changes) start(view *store.View, commits []commit.Commit, filter ChangeFilter) ([]changeset.Chunk, error) {
	isExcluded := func(commit.TableID) bool { return false }
	if filter.Table != "" {
		table, err := FindTable(view.GetCatalog(), filter.Table)
		if err != nil {
			return nil, err
		}
		isExcluded = func(id commit.TableID) bool { return id != table.ID }
	}
	changes, err := changeset.ListSchemaChanges(commits)
	c.SchemaChanges, c.Rows = []string{}, []RowChange{}
	for _, change := range changes {
		if !isExcluded(change.Table) {
			c.SchemaChanges = append(c.SchemaChanges, change.Describe())
		}
	}
	chunks := slices.DeleteFunc(changeset.GroupByRow(commits), func(chunk changeset.Chunk) bool { return isExcluded(chunk.Table) })
	return chunks, errors.Join(err, filter.Validate())
}

// addPage counts the rows of chunks, and reads and describes those that are on page.
func (c *Changes) addPage(ctx context.Context, view *store.View, catalog *schema.Catalog, chunks []changeset.Chunk, page Page,
	describe func(*schema.Table, *changeset.Row, *merge.Timeline) (RowChange, error),
) error {
	memory := NewListingCharge(view)
	addChunk := func(chunk changeset.Chunk) error {
		table, rows := catalog.Tables[chunk.Table], view.NewRowReader(chunk.Table)
		defer rows.Close()
		for index := range chunk.Rows {
			if c.RowCount++; !page.Contains(c.RowCount - 1) {
				continue
			}
			timeline, err := changeset.ReadTimeline(rows, chunk.Rows[index].Key)
			if err != nil {
				return err
			}
			change, err := describe(table, &chunk.Rows[index], &timeline)
			if err != nil {
				return err
			}
			if change.RowName, err = NameRow(table, chunk.Rows[index].Key, timeline.GetRow()); err != nil {
				return err
			}
			if err := memory.AddEntry(change.measureText()); err != nil {
				return err
			}
			c.Rows = append(c.Rows, change)
		}
		return ctx.Err()
	}
	for _, chunk := range chunks {
		if err := addChunk(chunk); err != nil {
			return err
		}
	}
	return nil
}

// DiffCommits returns the net change of what the tables showed on this node between two commits of its
// log: after from, through to. An empty to means the latest commit.
func DiffCommits(ctx context.Context, view *store.View, from, to string, filter ChangeFilter) (Changes, error) {
	var suffixes [2]logSuffix
	var dots [2]causal.Dot
	for index, id := range []string{from, to} {
		if index == 1 && id == "" {
			break
		}
		var err error
		if dots[index], err = ParseCommitID(id); err != nil {
			return Changes{}, err
		}
		if suffixes[index], err = findLogSuffix(view, dots[index], math.MaxInt); err != nil {
			return Changes{}, err
		}
	}
	afterFrom, afterTo := suffixes[0], suffixes[1]
	if afterTo.contains(dots[0]) {
		return Changes{}, NewError(ErrInvalidInput, "this node applied commit %s after commit %s; name the earlier one first", from, to)
	}
	if weight := afterFrom.weight - afterTo.weight; weight > maxDiffWeight {
		return Changes{}, NewError(ErrRefused, "the commits have about %d row changes, above the limit of %d for one diff", weight, maxDiffWeight)
	}
	var ranges []causal.Range
	for epoch, included := range afterFrom.ranges {
		if excluded, found := afterTo.ranges[epoch]; found {
			included.Last = excluded.First - 1
		}
		if included.First <= included.Last {
			ranges = append(ranges, included)
		}
	}
	commits, err := view.ReadCommits(ctx, ranges)
	if err != nil {
		return Changes{}, classifyLogError(err, ErrRefused)
	}
	lastSequences := causal.Coverage{}
	for index := range commits {
		lastSequences.Add(commits[index].Dot)
	}
	predecessors := listParents(commits)
	if to == "" {
		predecessors = append(predecessors, view.GetHeads()...)
	}
	if err := checkPrunedOrder(view, &afterFrom, predecessors, from); err != nil {
		return Changes{}, err
	}
	// A commit that a state sync skipped can follow the last commit of its epoch in the span, and be absent from afterTo.
	isAfterEnd := func(dot causal.Dot) bool {
		return afterTo.contains(dot) || to != "" && afterFrom.contains(dot) && dot.Sequence > lastSequences[dot.Epoch]
	}
	catalog := view.GetCatalog().SelectRecords(func(dot causal.Dot) bool { return !isAfterEnd(dot) })
	competitors := competingCommits{dots: map[causal.Dot]bool{}}
	span := Span{Commits: commits, Catalog: catalog, IsAfterStart: afterFrom.contains, IsAfterEnd: isAfterEnd, competitors: &competitors, suppression: newPastSuppression()}
	changes, err := span.Diff(ctx, view, filter)
	if err == nil {
		err = checkPrunedOrder(view, &afterFrom, slices.Collect(maps.Keys(competitors.dots)), from)
	}
	if err != nil {
		return Changes{}, err
	}
	return changes, nil
}

// checkPrunedOrder refuses a diff from the commit from, which precedes suffix, if candidates has a late pruned commit.
func checkPrunedOrder(view *store.View, suffix *logSuffix, candidates []causal.Dot, from string) error {
	late, err := findLatePrunedCommits(view, suffix, candidates)
	if err != nil || len(late) == 0 {
		return err
	}
	return NewError(ErrRefused, "%w: a state sync can have brought the changes of commit %s after commit %s; "+
		"name a later commit, or try a node that retains both", commitlog.ErrPruned, slices.MinFunc(slices.Collect(maps.Keys(late)), causal.Dot.Compare), from)
}

// Span is consecutive commits of a log.
type Span struct {
	Commits []commit.Commit
	// Catalog is the schema after Commits.
	Catalog *schema.Catalog
	// IsAfterStart is true for Commits and all later commits, and IsAfterEnd only for the later ones.
	IsAfterStart, IsAfterEnd func(causal.Dot) bool
	// Branch, if set, adds the unmerged changes that the branch's tables do not show, because a conflict holds them.
	Branch *merge.BranchState
	// competitors is filled by Diff. It is nil for a log that no state sync can have changed.
	competitors *competingCommits
	// suppression is filled by Diff. It is nil for a branch, whose diff lists what a merge would write.
	suppression *pastSuppression
}

// Diff returns the net change of what the tables showed before and after the span.
func (s Span) Diff(ctx context.Context, view *store.View, filter ChangeFilter) (changes Changes, err error) {
	chunks, err := changes.start(view, s.Commits, filter)
	if err != nil {
		return changes, err
	}
	removeUnchanged := func(index int) error { return s.removeUnchangedRows(view, &chunks[index]) }
	err = concurrent.RunOnAllCores(ctx, len(chunks), removeUnchanged)
	if err == nil && s.suppression != nil {
		err = s.suppression.findRows(ctx, view, &s, s.listAffectedTables(view, filter))
	}
	if err == nil && s.suppression != nil && len(s.suppression.rows) > 0 {
		if chunks, err = changes.start(view, s.Commits, filter); err == nil {
			chunks = s.suppression.addChangedRows(chunks)
			err = concurrent.RunOnAllCores(ctx, len(chunks), removeUnchanged)
		}
	}
	if err != nil {
		return changes, err
	}
	comparison := rowComparison{span: s}
	describeRow := func(table *schema.Table, row *changeset.Row, timeline *merge.Timeline) (RowChange, error) {
		err := comparison.load(table, row, timeline)
		return comparison.describe(table), err
	}
	err = changes.addPage(ctx, view, s.Catalog, chunks, filter.Page, describeRow)
	return changes, err
}

// listAffectedTables returns the tables that pass filter, and whose rows, or those of which they are copies, the span writes.
func (s Span) listAffectedTables(view *store.View, filter ChangeFilter) []*schema.Table {
	isWritten := map[commit.TableID]bool{}
	for index := range s.Commits {
		for reader := wire.NewReader(s.Commits[index].Body); len(reader.Remaining()) > 0; {
			table, _, _ := commit.ReadEnvelope(&reader)
			isWritten[table] = true
		}
	}
	selected, _ := FindTable(view.GetCatalog(), filter.Table) // nil without a filter, and Changes.start has checked any other
	return slices.DeleteFunc(derive.ListTables(s.Catalog), func(table *schema.Table) bool {
		return selected != nil && selected.ID != table.ID ||
			!isWritten[table.ID] && !slices.ContainsFunc(s.Catalog.ListCopySources(table), func(source commit.TableID) bool { return isWritten[source] })
	})
}

func (s Span) removeUnchangedRows(view *store.View, chunk *changeset.Chunk) error {
	table, rows := s.Catalog.Tables[chunk.Table], view.NewRowReader(chunk.Table)
	defer rows.Close()
	comparison, changed := rowComparison{span: s}, chunk.Rows[:0]
	for _, row := range chunk.Rows {
		timeline, err := changeset.ReadTimeline(rows, row.Key)
		if err == nil {
			err = comparison.load(table, &row, &timeline)
		}
		if err == nil && s.Branch == nil {
			err = comparison.checkWrites(&row, &timeline)
		}
		if err == nil && s.competitors != nil {
			err = s.competitors.addRow(table, &row, &comparison)
		}
		if err != nil {
			return classifyContentError(err, table)
		} else if s.suppression != nil {
			s.suppression.addRow(table, row.Key, timeline.GetRow(), &comparison.rows)
		}
		if !slices.EqualFunc(comparison.values[0], comparison.values[1], func(before, after value.Value) bool {
			return bytes.Equal(before, after)
		}) || s.Branch != nil && !comparison.getBranchChange(table).IsEmpty() {
			changed = append(changed, row)
		}
	}
	chunk.Rows = changed
	return nil
}

func classifyContentError(err error, table *schema.Table) error {
	if errors.Is(err, merge.ErrContentCollected) {
		return NewError(ErrRefused, "table %s: %w, because gc removed them; try a node that retains them", table.Name, err)
	}
	return err
}

// rowComparison holds what a row showed before (index 0) and after (index 1) a span.
type rowComparison struct {
	span        Span
	operation   commit.Operation
	effect      merge.Effect
	rows        [2]merge.Row
	projections [2]merge.Projection
	values      [2][]value.Value
}

func (c *rowComparison) load(table *schema.Table, row *changeset.Row, timeline *merge.Timeline) (err error) {
	// Rewind cannot tell that a whole record is missing, but the operations name what it held.
	if len(row.Operations) > 0 && row.Operations[0].Decode(&c.operation) == nil {
		err = timeline.LoadEffect(&c.effect, &c.operation, merge.GetStamp(row.Operations[0].Header))
	}
	for side, isUndone := range []func(causal.Dot) bool{c.span.IsAfterStart, c.span.IsAfterEnd} {
		if err == nil {
			err = timeline.Rewind(&c.rows[side], isUndone)
		}
		if c.span.suppression != nil {
			c.rows[side].IsSuppressed = c.span.suppression.rows[derive.RowID{Table: table.ID, Key: string(row.Key)}][side]
		}
		if err == nil {
			c.values[side], err = c.projections[side].GetValues(table, row.Key, &c.rows[side])
		}
	}
	return err
}

// checkWrites fails with ErrContentCollected if a commit that arrived without its history has superseded a write of the span.
func (c *rowComparison) checkWrites(row *changeset.Row, timeline *merge.Timeline) error {
	writeCount, isInSpan := 0, make(map[causal.Dot]bool, len(row.Operations))
	for index := range row.Operations {
		if operation := &row.Operations[index]; operation.Decode(&c.operation) == nil {
			writeCount, isInSpan[operation.Header.Dot] = writeCount+merge.CountRowWrites(&c.operation), true
		}
	}
	if timeline.CountRewindableWrites(c.span.IsAfterStart, func(dot causal.Dot) bool { return isInSpan[dot] }) < writeCount {
		return merge.ErrContentCollected
	}
	return nil
}

func (c *rowComparison) describe(table *schema.Table) RowChange {
	before, after := c.values[0], c.values[1]
	change := RowChange{Action: ActionUpdate, Columns: []ColumnChange{}}
	if before == nil && after != nil {
		change.Action = ActionInsert
	} else if before != nil && after == nil {
		change.Action = ActionDelete
	}
	for position, column := range table.Columns {
		if before == nil && after == nil || before != nil && after != nil && bytes.Equal(before[position], after[position]) {
			continue
		}
		cell := ColumnChange{Column: column.Name}
		if before != nil {
			cell.Before = encodeValue(column, before[position])
		}
		if after != nil {
			cell.After = encodeValue(column, after[position])
		}
		change.Columns = append(change.Columns, cell)
	}
	if c.span.Branch != nil {
		addConflictingChanges(&change, c.getBranchChange(table))
	}
	return change
}

func (c *rowComparison) getBranchChange(table *schema.Table) *merge.BranchChange {
	return &merge.BranchChange{State: c.span.Branch, Table: table, Before: &c.rows[0], After: &c.rows[1]}
}

// addConflictingChanges adds to described what a branch wrote into a conflict or discarded from one.
func addConflictingChanges(described *RowChange, change *merge.BranchChange) {
	if change.RepeatsDeletion() {
		described.Action = ActionDelete
	} else if change.HasConflictingPresence() && described.Action == ActionUpdate {
		if described.Action, described.IsPending = ActionInsert, true; change.After.IsShown() {
			described.Action = ActionDelete
		}
	}
	for _, column := range change.ListChangedColumns() {
		isListed := slices.ContainsFunc(described.Columns, func(cell ColumnChange) bool { return cell.Column == column.Name })
		before, shown := change.Before.FindShown(change.Table, column), change.After.FindShown(change.Table, column)
		for _, added := range change.ListAdded(column.ID) {
			cell := ColumnChange{Column: column.Name, After: encodeValue(column, added.Value)}
			if before != nil {
				cell.Before = encodeValue(column, before.Value)
			}
			cell.IsPending = !change.After.IsShown() || column.Drop != nil || shown == nil || shown.GetID() != added.GetID()
			if cell.IsPending || !isListed {
				described.Columns = append(described.Columns, cell)
			}
		}
	}
}
