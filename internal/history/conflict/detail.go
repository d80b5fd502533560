package conflict

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"meshdb/internal/history"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

// detail is Conflict.Detail. It must be equal on all nodes with the same commits, so it uses only the
// catalog and current versions, and of a presence version only what a deletion marker keeps.
type detail struct {
	Reason     string `json:"reason,omitempty"`
	Cause      string `json:"cause,omitempty"` // of a conflict that involves another row or insert
	Statement  string `json:"statement,omitempty"`
	Constraint string `json:"constraint,omitempty"`
	Expression string `json:"expression,omitempty"`
	Group      string `json:"group,omitempty"`
	// Values is parallel to Columns, and holds what the row shows.
	Columns     []string `json:"columns,omitempty"`
	Values      []any    `json:"values,omitempty"`
	ParentTable string   `json:"parent_table,omitempty"`
	// ParentInserts lists the parent's inserts that the child's author saw, and ParentMovedTo is the key of one that was separated.
	ParentInserts []causal.Dot    `json:"parent_inserts,omitempty"`
	ParentMovedTo json.RawMessage `json:"parent_moved_to,omitempty"`
	// SeparatedTo has the keys of the separated inserts that a deletion or an edit of the row was meant for too.
	SeparatedTo []json.RawMessage `json:"separated_to,omitempty"`
	// ReturnedTables names the tables that can show the original of a deleted copy.
	ReturnedTables []string `json:"returned_tables,omitempty"`

	Versions []versionDetail `json:"versions"`
	// Insertions and Deletions hold the row's presence. In a foreign_key conflict, Deletions is the parent's.
	Insertions []origin `json:"insertions,omitempty"`
	Deletions  []origin `json:"deletions,omitempty"`
	// Change is the commit of a schema change.
	Change *origin `json:"change,omitempty"`
	// Changes lists the commits that concurrently set an account's credentials.
	Changes []origin `json:"changes,omitempty"`

	// keyWriter wrote the row's primary key, if that was updated and is among Columns.
	keyWriter origin
	// hasOtherParent is true in a foreign_key conflict if a row with the parent's key is shown. Deletions then holds
	// the commits that gave it that key.
	hasOtherParent bool
	// isSeparable is true for a collision, and for a late edit of a separated insert. isVacated is merge.Row.IsVacated.
	isSeparable, isVacated bool
	// refusesSeparation is true if ActionSeparate fits the conflict's kind, and would be refused for each of its versions.
	refusesSeparation bool
}

const causeTotalOutOfRange = "total_out_of_range"

var doubtReasons = map[string]string{
	merge.CauseMissingTerms:       "an old copy of a node or a row has returned, and the total can count its differences twice; check it",
	merge.CauseOverlappingReverts: "two reverts can have subtracted the same difference; revert one of them, or check the total",
	merge.CauseOtherParent:        "a revert has given the row back its parent, and the author of this difference can have meant the other one",
	merge.CauseReplacedValue:      "a revert has subtracted a difference from a value that had replaced it",
	merge.CauseContradictedTerms:  "one node has reverted a difference, and another has put it back",
	merge.CauseNoNumber:           "a difference cannot be added to the concurrent value, which is no number",
}

type origin struct {
	Commit    causal.Dot `json:"commit"`
	Node      string     `json:"node"`
	IsPending bool       `json:"pending,omitzero"`
	// RewrittenBy is the commit that wrote the version of Commit again, if one did.
	RewrittenBy causal.Dot `json:"rewritten_by,omitzero"`
	// MovedTo is the new key of the row that the commit deleted or replaced, after a primary key update.
	MovedTo json.RawMessage `json:"moved_to,omitempty"`
	// Values and ChildCounts, by column and by table, are what belongs to only this one of several concurrent inserts.
	Values      map[string]any `json:"values,omitzero"`
	ChildCounts map[string]int `json:"child_counts,omitzero"`
	// SharedChildCounts counts the children that also refer to another of the inserts, because they collide too.
	SharedChildCounts map[string]int `json:"shared_child_counts,omitempty"`
	// InseparableColumn names a column in which one value has replaced those of the inserts, so that this one cannot be separated.
	InseparableColumn string `json:"inseparable_column,omitempty"`
}

type versionDetail struct {
	ID       string     `json:"id"`
	Column   string     `json:"column"`
	Value    any        `json:"value"`
	Commit   causal.Dot `json:"commit"`
	Node     string     `json:"node"`
	Priority string     `json:"priority"`
	IsShown  bool       `json:"shown"`
	// RewrittenBy is as in origin.
	RewrittenBy causal.Dot `json:"rewritten_by,omitzero"`
	IsComputed  bool       `json:"computed,omitzero"`
	// IsOfPreviousRow is true for an edit of a row whose key has passed to another.
	IsOfPreviousRow bool `json:"previous_row,omitzero"`
	// MovedTo is the key under which the version is stored, if a primary key update took it from the conflict's, or the key
	// of the separated insert that it belongs to.
	MovedTo json.RawMessage `json:"moved_to,omitempty"`
	// Inserts lists the concurrent inserts that the author saw.
	Inserts []causal.Dot `json:"inserts,omitempty"`
	// GroupValues holds what the same write put in each column of the group.
	GroupValues map[string]any `json:"group_values,omitempty"`
	// isLazy is true if Value describes a reference.
	isLazy bool
}

// listCommits returns the distinct commits that the detail names, in its order.
func (d *detail) listCommits() (dots []causal.Dot) {
	isListed := map[causal.Dot]bool{}
	add := func(dot causal.Dot) {
		if !isListed[dot] && !dot.IsZero() {
			isListed[dot], dots = true, append(dots, dot)
		}
	}
	for index := range d.Versions {
		add(d.Versions[index].Commit)
		add(d.Versions[index].RewrittenBy)
	}
	for _, writer := range slices.Concat(d.Insertions, d.Deletions, d.Changes, []origin{d.keyWriter}) {
		add(writer.Commit)
		add(writer.RewrittenBy)
	}
	if d.Change != nil {
		add(d.Change.Commit)
	}
	return dots
}

// formatVersionID returns a commit's ID, followed by ".ORDINAL" if the commit wrote the cell more than once.
func formatVersionID(id commit.VersionID) string {
	if id.Ordinal == 0 {
		return id.Dot.String()
	}
	return fmt.Sprintf("%s.%d", id.Dot, id.Ordinal)
}

// detailBuilder describes one conflict of one row.
type detailBuilder struct {
	detail
	rows  *store.RowReaders
	view  *store.View
	table *schema.Table
	row   *merge.Row

	suppressions suppressionIndex
	// omitsValues leaves in each versionDetail only what listCommits reads.
	omitsValues bool
	// values is nil unless the row is live.
	values []value.Value
	err    error
}

func (b *detailBuilder) describeConflict(open *store.Conflict) error {
	b.Versions = []versionDetail{}
	if b.row.HasVerdict(merge.VerdictPartial) && (b.values == nil || b.table.Drop != nil) {
		b.Reason = "the row has versions outside this node's scope; a full node lists them, and resolves the conflict"
	} else if b.row.HasVerdict(merge.VerdictPartial) {
		b.Cause, b.Reason = causeConcurrentInserts, "a row outside this node's scope has the same key; a full node lists its versions, and resolves the conflict"
	}
	column := merge.FindColumn(b.table, commit.ColumnID(open.Subject))
	switch open.Kind {
	case merge.ConflictUpdate:
		return b.describeUpdate(column)
	case merge.ConflictDelete:
		if b.addRow(); b.row.HasDisplacedAffirmation() && !b.row.HasCompetingMoves() {
			b.Reason = "a resolution kept an earlier row with this key; revert the commit that removed that row to bring it back"
		}
		if b.row.ReadMoves().HasEqualArrivals() {
			b.Cause, b.Reason = "shared_key", "concurrent updates gave this key to different rows with equal values; the table shows one"
		}
		b.describeSeparatedInserts()
		if b.row.HasDeletedCopy() {
			b.Cause, b.Reason = "copied_and_deleted", "a node deleted this row while another reverted a commit that can have copied it; the original is shown again"
			if b.addReturnedTables(); b.table.Drop == nil && value.IsNullKey(b.row.BirthKey) {
				b.Cause, b.Reason = "separation_reverted", "a node deleted this row, and its separation was reverted; its values are back in the row that it had left"
			}
		}
		return b.addSuppression(open.RowKey)
	case merge.ConflictForeignKey:
		return b.describeForeignKey(open)
	case merge.ConflictUnique:
		index := getUniqueIndex(open)
		b.Constraint = index.Name
		if b.addColumns(index.Positions); open.IsHiddenDuplicate() {
			b.Reason, b.values = "another row has this primary key, and the table shows only that one", nil
			b.addRow()
		}
	case merge.ConflictCheck:
		b.describeCheck(open, column)
	default:
		b.describeSchema(open.RowKey, column)
	}
	return b.err
}

func (b *detailBuilder) addReturnedTables() {
	for _, deletion := range b.row.GetPresence() {
		for _, table := range b.view.GetCatalog().ListRestoredTables(deletion.Dot) {
			if deletion.HasFlag(merge.FlagDeletesCopy) && !slices.Contains(b.ReturnedTables, table.Name) {
				b.ReturnedTables = append(b.ReturnedTables, table.Name)
			}
		}
	}
	if b.ReturnedTables != nil {
		b.Reason += " in table " + strings.Join(b.ReturnedTables, " or ")
	}
}

// findByID returns the constraint or index that is the subject of a conflict, or nil.
func findByID[T any](candidates []*T, open *store.Conflict, getID func(*T) schema.ID) *T {
	for _, candidate := range candidates {
		if uint64(getID(candidate)) == open.Subject {
			return candidate
		}
	}
	return nil
}

func getForeignKey(open *store.Conflict) *schema.ForeignKey {
	return findByID(open.Table.ForeignKeys, open, func(key *schema.ForeignKey) schema.ID { return key.ID })
}

func getUniqueIndex(open *store.Conflict) *schema.Index {
	if open.IsHiddenDuplicate() {
		return open.Table.Primary
	}
	return findByID(open.Table.Indexes, open, func(index *schema.Index) schema.ID { return index.ID })
}

func (b *detailBuilder) describeCheck(open *store.Conflict, column *schema.Column) {
	check := findByID(b.table.Checks, open, func(check *schema.Check) schema.ID { return check.ID })
	switch {
	case check != nil:
		b.addExpression(check.Name, check.Expression)
	case b.row.FindTotalOutOfRange(b.table, column) != nil:
		b.Cause, b.Constraint = causeTotalOutOfRange, column.Type.String()
		b.Reason = "the differences add up to a total outside the type " + column.Type.String() + ", and the nearest bound is shown"
		b.addColumns([]int{b.table.GetPosition(column.ID)})
	case column.FailsToGenerate(b.values):
		b.Reason = "the generated value cannot be computed, or does not fit the type " + column.Type.String()
		b.addExpression(column.Name, column.Generated)
	default:
		b.Constraint = "NOT NULL"
		b.addColumns([]int{b.table.GetPosition(column.ID)})
	}
}

// addExpression adds a check or a generated column, with its inputs.
func (b *detailBuilder) addExpression(name string, expression schema.Expression) {
	b.Constraint, b.Expression = name, expression.Text
	var positions []int
	for position, column := range b.table.Columns {
		if slices.Contains(expression.Columns, column.ID) {
			positions = append(positions, position)
		}
	}
	b.addColumns(positions)
}

func (b *detailBuilder) describeSchema(key []byte, column *schema.Column) {
	if b.table.Drop != nil || column.Drop != nil {
		b.row = b.row.WithStrays()
	}
	switch {
	case b.table.Drop != nil:
		b.Reason = "the table was dropped " + describeDropCause(b.table.Drop, b.row.Versions, "this row's last change")
		b.addRow()
		for _, dropped := range b.table.DroppedColumns {
			b.addDroppedVersions(dropped)
		}
		_, err := b.addMovedValues(key)
		b.err = cmp.Or(b.err, err)
	case column.Drop != nil:
		b.Reason = "the column was dropped " + describeDropCause(column.Drop, slices.Concat(b.row.GetRegister(column.ID), b.row.GetTerms(column)), "this value")
		b.Columns = []string{column.Name}
		b.addDroppedVersions(column)
	default:
		b.describeUnfitValue(column)
	}
}

// addDroppedVersions adds the versions of a dropped column that are in a conflict with its drop.
func (b *detailBuilder) addDroppedVersions(column *schema.Column) {
	isSettled := func(version merge.Version) bool { return !b.row.IsInDropConflict(column, &version) }
	b.addVersions(column, slices.DeleteFunc(slices.Clone(b.row.GetRegister(column.ID)), isSettled))
	b.addVersions(column, b.row.ListResults(column, slices.DeleteFunc(slices.Clone(b.row.GetTerms(column)), isSettled)))
}

func (b *detailBuilder) describeUnfitValue(column *schema.Column) {
	b.Reason = "the value does not fit the type " + column.Type.String()
	b.addColumns([]int{b.table.GetPosition(column.ID)})
	b.Versions = b.Versions[:0]
	switch unfit := b.row.ListUnfitVersions(b.table, column); {
	case !column.IsStored:
		b.Reason = "the key does not fit the type " + column.Type.String()
	case len(unfit) > 0:
		b.addVersions(column, unfit)
	case column.HasRowDefault:
		b.Reason = "the row was inserted without column " + column.Name + ", whose default differs between rows"
	default:
		b.Reason = "the row is older than column " + column.Name + ", whose default then does not fit the type " + column.Type.String()
		insertion := b.row.GetPresence()[0]
		b.addVersions(column, []merge.Version{{
			Stamp: insertion.Stamp, Column: column.ID, Priority: insertion.Priority, Value: column.WrittenFill,
			Annotation: commit.Annotation{Origin: insertion.Origin, Generation: insertion.Generation},
		}})
	}
}

func describeDropCause(drop *schema.Drop, versions []merge.Version, subject string) string {
	unseen := slices.DeleteFunc(slices.Clone(versions), func(version merge.Version) bool { return drop.Seen.Covers(version.Dot) })
	// A drop contests a row by an affirmation, or by writing a value again.
	if slices.ContainsFunc(unseen, func(version merge.Version) bool {
		return version.Kind != commit.KindSchema || !drop.IsOwnCommit(version.Dot)
	}) {
		return "by a commit that had not seen " + subject
	}
	return "while " + subject + " was in a conflict"
}

func (b *detailBuilder) addRow() {
	for _, column := range b.table.Columns {
		if column.IsStored {
			b.addVersions(column, merge.OmitReserveCopies(column, b.row.GetRegister(column.ID)))
			b.addVersions(column, b.row.ListResults(column, b.row.GetTerms(column)))
		} else if b.row.HasKeyVersion() {
			b.addVersions(column, b.row.ListCompetingVersions(b.table, column))
		}
		b.addStrays(column)
	}
	b.Insertions, b.Deletions = b.listPresence(b.table, b.row, false), b.listPresence(b.table, b.row, true)
}

// addColumns adds the values that the row shows at positions, and the versions behind them.
func (b *detailBuilder) addColumns(positions []int) {
	for _, position := range positions {
		column := b.table.Columns[position]
		b.Columns, b.Values = append(b.Columns, column.Name), append(b.Values, history.ConvertValue(column, b.values[position]))
		if shown := b.row.FindShown(b.table, column); shown != nil {
			b.addVersions(column, []merge.Version{*shown})
		} else {
			b.Insertions = b.listPresence(b.table, b.row, false)
		}
		if slices.Contains(b.table.Primary.Positions, position) && b.row.HasKeyVersion() {
			b.keyWriter = b.describeOrigin(b.row.GetKeyRank())
		}
		b.addVersions(column, b.row.ListResults(column, b.row.GetTerms(column)))
	}
}

func (b *detailBuilder) addVersions(column *schema.Column, register []merge.Version) {
	position := b.table.GetPosition(column.ID)
	b.Versions = slices.Grow(b.Versions, len(register))
	for index := range register {
		version := b.hidePrivateOrigin(register[index])
		if b.omitsValues {
			b.Versions = append(b.Versions, versionDetail{Commit: version.GetOrigin(), RewrittenBy: getRewriter(version)})
			continue
		}
		total := b.row.GetTotal(column, version)
		b.Versions = append(b.Versions, versionDetail{
			ID: formatVersionID(version.GetID()), Column: column.Name, Value: history.ConvertValue(column, total), isLazy: total.IsReference(),
			Commit: version.GetOrigin(), Node: b.view.GetNodeName(version.GetOrigin()), Priority: version.Priority.String(),
			IsShown: b.values != nil && position >= 0 && (merge.HaveSameValue(column, total, b.values[position]) || b.row.FindTotalOutOfRange(b.table, column) != nil) &&
				!b.row.IsLosing(b.table, column, &register[index]),
			RewrittenBy: getRewriter(version), IsComputed: version.IsComputed && column.Policy != schema.PolicyMax,
			IsOfPreviousRow: version.Generation < b.row.GetGeneration(),
		})
	}
}

// hidePrivateOrigin returns version without an origin that is a commit of a branch, which the detail must not name, or a lost commit that a repair has rewritten.
func (b *detailBuilder) hidePrivateOrigin(version merge.Version) *merge.Version {
	if origin := version.Origin; !origin.IsZero() && (b.view.GetNodeName(origin) == "" || !b.view.Store.GetGraph().Covers(origin) && !b.view.IsOutsideCommit(origin)) {
		version.Origin = causal.Dot{}
	}
	return &version
}

// addGroupValues completes Versions, which holds the register and then the strays of column.
func (b *detailBuilder) addGroupValues(column *schema.Column) {
	if column.Group == "" || b.omitsValues {
		return
	}
	writes := map[commit.VersionID]map[string]any{}
	listVersions := func(member *schema.Column) []merge.Version {
		return slices.Concat(b.row.ListCompetingVersions(b.table, member), b.row.ListStraysOf(b.table, member))
	}
	for index, version := range listVersions(column) {
		b.Versions[index].GroupValues = map[string]any{}
		writes[version.GetID()] = b.Versions[index].GroupValues
	}
	for _, member := range b.table.Columns {
		for _, version := range listVersions(member) {
			if write := writes[version.GetID()]; write != nil && member.Group == column.Group {
				write[member.Name] = history.ConvertValue(member, version.Value)
			}
		}
	}
}

func getRewriter(version *merge.Version) causal.Dot {
	if version.Origin.IsZero() {
		return causal.Dot{}
	}
	return version.Dot
}

// listPresence leaves out the affirmations of a shown row, which are not in conflict.
func (b *detailBuilder) listPresence(table *schema.Table, row *merge.Row, isDeletion bool) (origins []origin) {
	for _, version := range row.GetPresence() {
		if version.IsDeletion() == isDeletion && (!version.IsAffirmation() || row.IsDeleted() || table.Drop != nil) {
			described := b.describeOrigin(&version)
			described.IsPending, described.MovedTo = version.Priority == commit.Pending, b.nameKey(table, version.GetOwnMove())
			origins = append(origins, described)
		}
	}
	return origins
}

func (b *detailBuilder) describeOrigin(stored *merge.Version) origin {
	version := b.hidePrivateOrigin(*stored)
	return origin{Commit: version.GetOrigin(), Node: b.view.GetNodeName(version.GetOrigin()), RewrittenBy: getRewriter(version)}
}

// nameKey returns the JSON of a row's key, or nil if key is nil or was never written.
func (b *detailBuilder) nameKey(table *schema.Table, key []byte) json.RawMessage {
	name, err := history.ReadKeyName(b.view, table, key)
	b.err = cmp.Or(b.err, err)
	return name
}
