package conflict

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"

	"meshdb/internal/history"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store"
)

// openConflict is a conflict of a row, or between schema changes.
type openConflict struct {
	// Conflict has only its Kind and possibly its Table set if change is not nil.
	store.Conflict
	change *schema.Conflict

	// detail and name.Key are set by loadDetail.
	detail *detail
	name   history.RowName
}

func (c *openConflict) getID() string {
	if c.change != nil {
		return c.change.ID.String()
	}
	return c.ID.String()
}

// getColumn returns the column that an update or schema conflict of a row is about, or nil.
func (c *openConflict) getColumn() *schema.Column {
	return merge.FindColumn(c.Table, commit.ColumnID(c.Subject))
}

// describeHeading returns what the conflict's key says of it.
func (c *openConflict) describeHeading() Conflict {
	described := Conflict{ID: c.getID(), Kind: c.Kind.String(), Actions: c.listActions()}
	if c.detail != nil && c.detail.refusesSeparation {
		described.Actions = slices.DeleteFunc(described.Actions, func(action Action) bool { return action == ActionSeparate })
	}
	if c.Table != nil {
		described.Database, described.Table, described.tableID = c.Table.DatabaseName, c.Table.Name, c.Table.ID
	}
	if c.Kind == merge.ConflictUpdate {
		described.Column = c.getColumn().Name
	}
	return described
}

// listActions returns the actions that fit the conflict's kind. ActionSeparate, ActionCombine, and those of a foreign_key conflict, need its detail.
func (c *openConflict) listActions() []Action {
	switch {
	case c.change != nil:
		return []Action{ActionKeep}
	case c.Kind == merge.ConflictUpdate && c.detail != nil && c.detail.isSeparable:
		return []Action{ActionKeep, ActionChoose, ActionSeparate, ActionDelete}
	case c.detail != nil && c.detail.ParentMovedTo != nil:
		return []Action{ActionKeep, ActionSeparate, ActionDelete}
	case c.Kind == merge.ConflictDelete && c.Table.Drop != nil:
		return []Action{ActionKeep}
	case c.detail != nil && c.detail.isVacated && c.detail.isSeparable:
		return []Action{ActionKeep, ActionSeparate, ActionDelete}
	case c.Kind == merge.ConflictDelete && c.detail != nil && c.detail.isSeparable:
		return []Action{ActionKeep, ActionRestore, ActionSeparate, ActionDelete}
	case c.Kind == merge.ConflictUpdate && merge.CanCombine(c.getColumn()) && c.detail != nil && c.detail.hasDivisibleValue():
		return []Action{ActionKeep, ActionChoose, ActionCombine, ActionDelete}
	case c.Kind == merge.ConflictUpdate:
		return []Action{ActionKeep, ActionChoose, ActionDelete}
	case c.detail != nil && (c.detail.hasOtherParent || c.detail.isVacated || c.detail.Cause == causeTotalOutOfRange):
		return []Action{ActionKeep, ActionDelete}
	case c.Kind == merge.ConflictForeignKey || c.IsHiddenDuplicate():
		return []Action{ActionRestore, ActionDelete}
	case c.Kind == merge.ConflictUnique || c.Kind == merge.ConflictCheck:
		return []Action{ActionDelete}
	case c.Kind == merge.ConflictSchema && c.Table.Drop == nil && slices.Contains(c.Table.Primary.Positions, c.Table.GetPosition(commit.ColumnID(c.Subject))):
		return []Action{ActionDelete}
	case c.Kind == merge.ConflictSchema && c.Table.Drop == nil && c.getColumn().Drop == nil:
		return []Action{ActionKeep, ActionDelete}
	}
	return []Action{ActionKeep, ActionRestore, ActionDelete}
}

// reader finds and describes the conflicts of a view.
type reader struct {
	view *store.View
	// rows reads the listed rows, and parents the rows that they refer to, which can be in the same table.
	rows, parents *store.RowReaders
	projection    merge.Projection
	suppressions  suppressionIndex
	// pendingPositions is AuthorMatcher.PendingPositions for scan.
	pendingPositions []commitlog.PositionRange
}

func newReader(view *store.View) *reader {
	return &reader{view: view, rows: view.NewRowReaders(), parents: view.NewRowReaders(), suppressions: suppressionIndex{}}
}

func (r *reader) close() {
	r.rows.Close()
	r.parents.Close()
}

func (r *reader) listSchemaConflicts() (conflicts []*openConflict) {
	catalog := r.view.GetCatalog()
	for index, change := range catalog.Conflicts {
		conflicts = append(conflicts, &openConflict{
			Conflict: store.Conflict{Conflict: merge.Conflict{Kind: merge.ConflictSchema}, Table: catalog.Tables[change.Table]},
			change:   &catalog.Conflicts[index],
		})
	}
	return conflicts
}

func (r *reader) find(id string) (*openConflict, error) {
	if parsed, err := store.ParseConflictID(id); err == nil {
		if stored, found, err := r.view.GetConflict(parsed); found || err != nil {
			return &openConflict{Conflict: stored}, err
		}
	}
	for _, open := range r.listSchemaConflicts() {
		if open.getID() == id {
			return open, nil
		}
	}
	return nil, newClosedError(id)
}

// selection is a parsed Filter.
type selection struct {
	table          *schema.Table
	exactTableName string
	kind           string
	commit         causal.Dot
	// readsContent is true if the filter needs the row of each conflict.
	readsContent bool
	rowKey       []byte
	duplicate    *openConflict
}

func (r *reader) parseFilter(filter Filter) (selected selection, err error) {
	var kinds []string
	for kind := range merge.ConflictKindCount {
		kinds = append(kinds, kind.String())
	}
	if selected.kind = filter.Kind; filter.Kind != "" && !slices.Contains(kinds, filter.Kind) {
		return selected, history.NewError(history.ErrInvalidInput, "unknown conflict kind %q: expected one of %s",
			filter.Kind, strings.Join(kinds, ", "))
	}
	if selected.exactTableName = filter.ExactTableName; filter.Commit != "" {
		selected.commit, err = history.ParseCommitID(filter.Commit)
	}
	selected.readsContent = filter.Commit != "" || filter.Search != "" || filter.AuthorFilter != history.AuthorFilter{}
	if len(filter.Search) > maxSearchBytes || filter.Search != "" && strings.TrimSpace(filter.Search) == "" {
		return selected, history.NewError(history.ErrInvalidInput, "search must have a word, and at most %d bytes", maxSearchBytes)
	}
	if filter.Table != "" && err == nil {
		selected.table, err = history.FindTable(r.view.GetCatalog(), filter.Table)
	}
	if filter.RowKey != "" && err == nil {
		if selected.table == nil {
			return selected, history.NewError(history.ErrInvalidInput, "a row key needs a table")
		}
		selected.rowKey, err = history.ParseRowKey(selected.table, filter.RowKey)
	}
	if filter.DuplicatesOf != "" && err == nil {
		if selected.duplicate, err = r.find(filter.DuplicatesOf); err == nil {
			selected.table = selected.duplicate.Table
		}
	}
	return selected, err
}

// includesKey applies the filters that need only the conflict's key.
func (s *selection) includesKey(open *openConflict) bool {
	if other := s.duplicate; other != nil && (open.Kind != merge.ConflictUnique || open.Conflict.Conflict != other.Conflict.Conflict ||
		open.ID == other.ID || !bytes.Equal(open.ConstraintValue, other.ConstraintValue)) {
		return false
	}
	return s.includesTable(open.Table) && (s.kind == "" || s.kind == open.Kind.String())
}

// hasRowKey reports whether the row of open has, or was deleted under, presentKey. Every conflict matches nil.
func (r *reader) hasRowKey(open *openConflict, presentKey []byte) (bool, error) {
	if presentKey == nil || open.change != nil || r.view.GetTableCounts(open.Table.ID).Marked == 0 {
		return presentKey == nil || bytes.Equal(presentKey, open.RowKey), nil
	}
	row, err := readRow(r.rows, open.Table, open.GetRowID())
	return err == nil && bytes.Equal(presentKey, row.GetKey(open.RowKey)), err
}

// readRow returns a row that is valid until rows reads table again.
func readRow(rows *store.RowReaders, table *schema.Table, id merge.RowID) (*merge.Row, error) {
	record, err := rows.GetRow(table.ID, []byte(id.Key))
	if err != nil {
		return nil, err
	}
	return record.SelectRow(id.Generation), nil
}

// includesTable compares names, so that the conflicts of a dropped table are found under its successor's.
func (s *selection) includesTable(table *schema.Table) bool {
	if s.exactTableName != "" && (table == nil || table.Name != s.exactTableName) {
		return false
	}
	return s.table == nil || table != nil && table.DatabaseName == s.table.DatabaseName && table.Name == s.table.Name
}

func (r *reader) loadDetail(open *openConflict) error {
	if open.detail != nil {
		return nil
	}
	if change := open.change; change != nil {
		open.name.Key = json.RawMessage("[]")
		open.detail = &detail{Reason: change.Reason, Statement: change.Statement, Versions: []versionDetail{}}
		if !change.Commit.IsZero() {
			open.detail.Change = &origin{Commit: change.Commit, Node: r.view.GetNodeName(change.Commit)}
		}
		for _, dot := range change.ConcurrentCommits {
			open.detail.Changes = append(open.detail.Changes, origin{Commit: dot, Node: r.view.GetNodeName(dot)})
		}
		if column, isMixed := change.FindMixedRegister(); isMixed {
			rows, err := r.describeMixedRows(change, column)
			open.detail.Reason += rows
			return err
		}
		return nil
	}
	row, err := readRow(r.rows, open.Table, open.GetRowID())
	if err != nil {
		return err
	}
	if open.name, err = history.NameRow(open.Table, open.RowKey, row); err != nil {
		return err
	}
	open.name.ID = "" // every release lists a conflict alike
	open.detail, err = r.buildDetail(open, row, false)
	return err
}

func (r *reader) buildDetail(open *openConflict, row *merge.Row, omitsValues bool) (_ *detail, err error) {
	builder := detailBuilder{suppressions: r.suppressions, rows: r.parents, view: r.view, table: open.Table, row: row, omitsValues: omitsValues}
	if open.Table.Drop == nil {
		if builder.values, err = r.projection.GetValues(open.Table, open.RowKey, row); err != nil {
			return nil, err
		}
	}
	return &builder.detail, builder.describeConflict(&open.Conflict)
}

// listCommits returns the commits that the detail of open names. For an update conflict, the usual kind, it formats no key or value.
func (r *reader) listCommits(open *openConflict) ([]causal.Dot, error) {
	if open.detail != nil || open.Kind != merge.ConflictUpdate {
		if err := r.loadDetail(open); err != nil {
			return nil, err
		}
		return open.detail.listCommits(), nil
	}
	row, err := readRow(r.rows, open.Table, open.GetRowID())
	if err != nil {
		return nil, err
	}
	built, err := r.buildDetail(open, row, true)
	if err != nil {
		return nil, err
	}
	return built.listCommits(), nil
}

func (r *reader) describe(open *openConflict) (Conflict, error) {
	if err := r.loadDetail(open); err != nil {
		return Conflict{}, err
	}
	described := open.describeHeading()
	described.Key, described.Detail = open.name.Key, history.EncodeJSON(open.detail)
	return described, nil
}
