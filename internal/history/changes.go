package history

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/base/wire"
	"meshdb/internal/history/changeset"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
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
	if err := checkRetainedInScope(view, dot); err != nil {
		return detail, err
	}
	shown, err := view.GetCommit(dot)
	if err != nil {
		return detail, classifyLogError(err, ErrNotFound)
	}
	if detail.Commit, err = describeHeader(view, view.NewArrivalReader(), &shown.Header); err != nil {
		return detail, err
	}
	if detail.RevertedBy, err = findRevert(view, dot); err != nil {
		return detail, err
	}
	chunks, err := detail.start(view, []commit.Commit{*shown}, filter)
	if err != nil {
		return detail, err
	}
	var operation commit.Operation
	var effect merge.Effect
	countChanges := func(_ commit.TableID, row *changeset.Row) int {
		if effect.Written.Reset(); row.Operations[0].Decode(&operation) == nil {
			effect.Written.Apply(&commit.Operation{Writes: operation.Writes}, merge.Stamp{})
		}
		return len(listChangedGenerations(row.Key, &effect.Written))
	}
	describeRecord := func(table *schema.Table, row *changeset.Row, timeline *merge.Timeline) (changes []RowChange, err error) {
		if err := row.Operations[0].Decode(&operation); err != nil {
			return nil, err
		}
		// The only error is a collected prior value, which the result reports.
		_ = timeline.LoadEffect(&effect, &operation, merge.GetStamp(&shown.Header))
		for _, part := range splitEffect(timeline.GetRow(), &effect) {
			change := describeEffect(table, part)
			if change.RowName, err = NameRow(table, row.Key, timeline.GetRow().SelectRow(part.Written.GetGeneration())); err != nil {
				return nil, err
			}
			changes = append(changes, change)
		}
		return changes, nil
	}
	err = detail.addPage(ctx, view, view.GetCatalog(), chunks, filter.Page, countChanges, describeRecord)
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

// addPage counts the changed rows in the records of chunks, and reads and describes those that are on page.
func (c *Changes) addPage(ctx context.Context, view *store.View, catalog *schema.Catalog, chunks []changeset.Chunk, page Page,
	countChanges func(commit.TableID, *changeset.Row) int, describe func(*schema.Table, *changeset.Row, *merge.Timeline) ([]RowChange, error),
) error {
	memory := NewListingCharge(view)
	addChunk := func(chunk changeset.Chunk) error {
		table, rows := catalog.Tables[chunk.Table], view.NewRowReader(chunk.Table)
		defer rows.Close()
		for index := range chunk.Rows {
			first := c.RowCount
			if c.RowCount += countChanges(chunk.Table, &chunk.Rows[index]); c.RowCount <= max(first, page.Offset) || !page.Contains(max(first, page.Offset)) {
				continue
			}
			timeline, err := changeset.ReadTimeline(rows, chunk.Rows[index].Key)
			if err != nil {
				return err
			}
			changes, err := describe(table, &chunk.Rows[index], &timeline)
			for ordinal := 0; ordinal < len(changes) && err == nil; ordinal++ {
				if page.Contains(first + ordinal) {
					c.Rows, err = append(c.Rows, changes[ordinal]), memory.AddEntry(changes[ordinal].measureText())
				}
			}
			if err != nil {
				return err
			}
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
	if err := view.CheckFullNode("a diff"); err != nil {
		return Changes{}, err
	}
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
	span := Span{Commits: commits, Catalog: catalog, IsAfterStart: afterFrom.contains, IsAfterEnd: isAfterEnd, competitors: &competitors, suppression: newPastSuppression(to != "")}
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
	// IsBranch adds the unmerged changes that the branch's tables do not show, because a conflict holds them.
	IsBranch bool
	// competitors is filled by Diff. It is nil for a log that no state sync can have changed.
	competitors *competingCommits
	// suppression is filled by Diff. It is nil for a branch, whose diff lists what a merge would write.
	suppression *pastSuppression
	// changeCounts is filled by Diff. It maps the derive.RowID of each record with several changed rows to their number.
	changeCounts *sync.Map
}

// Diff returns the net change of what the tables showed before and after the span.
func (s Span) Diff(ctx context.Context, view *store.View, filter ChangeFilter) (changes Changes, err error) {
	chunks, err := changes.start(view, s.Commits, filter)
	if err != nil {
		return changes, err
	}
	s.changeCounts = new(sync.Map)
	removeUnchanged := func(index int) error { return s.removeUnchangedRows(view, &chunks[index]) }
	err = concurrent.RunOnAllCores(ctx, len(chunks), removeUnchanged)
	if err == nil && s.suppression != nil {
		err = s.suppression.findRows(ctx, view, &s, s.listAffectedTables(view, filter))
	}
	if err == nil && s.suppression != nil && len(s.suppression.rows) > 0 {
		if chunks, err = changes.start(view, s.Commits, filter); err == nil {
			chunks = s.suppression.addChangedRows(chunks)
			s.changeCounts.Clear()
			err = concurrent.RunOnAllCores(ctx, len(chunks), removeUnchanged)
		}
	}
	if err != nil {
		return changes, err
	}
	comparison := recordComparison{span: s}
	countChanges := func(table commit.TableID, row *changeset.Row) int {
		if count, hasSeveral := s.changeCounts.Load(derive.RowID{Table: table, Key: string(row.Key)}); hasSeveral {
			return count.(int)
		}
		return 1
	}
	err = changes.addPage(ctx, view, s.Catalog, chunks, filter.Page, countChanges, comparison.describeRecord)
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
	comparison, changed := recordComparison{span: s}, chunk.Rows[:0]
	for _, row := range chunk.Rows {
		timeline, err := changeset.ReadTimeline(rows, row.Key)
		if err == nil {
			err = comparison.load(table, &row, &timeline)
		}
		if err == nil && !s.IsBranch {
			err = comparison.checkWrites(&row, &timeline)
		}
		if err == nil && s.competitors != nil {
			err = s.competitors.addRow(table, &row, &comparison)
		}
		if err != nil {
			return classifyContentError(err, table)
		} else if s.suppression != nil {
			s.suppression.addRow(table, row.Key, timeline.GetRow(), &comparison.rows)
			if view.GetTableCounts(table.ID).Marked > 0 {
				s.suppression.addClaims(table.ID, &comparison.rows)
			}
		}
		if count := len(comparison.changedRows); count > 0 {
			if changed = append(changed, row); count > 1 {
				s.changeCounts.Store(derive.RowID{Table: table.ID, Key: string(row.Key)}, count)
			}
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
