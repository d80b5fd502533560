package cascade

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/merge"
	"meshdb/internal/schema"
	"meshdb/internal/value"
)

// Source is a snapshot of the stored rows, shown or not. A key or row is valid until the next call.
type Source interface {
	FindRows(table *schema.Table, index *schema.Index, prefix []byte, visit func(key []byte) error) error
	ScanDeletedRows(table commit.TableID, visit func(key []byte, row *merge.Row) error) error
	GetRow(table commit.TableID, key []byte) (*merge.Row, error)
	GetHistory(table commit.TableID, key []byte, row *merge.Row) ([]merge.Supersession, error)
}

// Visitor receives the rows that a Restoration reaches.
type Visitor interface {
	// RestoreRow is called once for a deleted row. It returns each set of values that the row can show afterwards.
	// It can keep values, but not row or tombstone.
	RestoreRow(table *schema.Table, key []byte, row *merge.Row, tombstone *merge.Tombstone) ([][]value.Value, error)
	// ReattachChild is called for a shown row whose reference a restored row's deletion set to NULL. prior has that reference.
	ReattachChild(key *schema.ForeignKey, childKey []byte, prior []value.Value) error
	// ReportMissingParent is called for a reference that no row holds, and that no deleted row held last.
	ReportMissingParent(key *schema.ForeignKey) error
}

// Restoration visits deleted rows, their deleted ancestors, and the rows to which the deletion of any of these
// cascaded. It needs only tombstones, not the deletions' commits. No index lists deleted rows, so it scans each side
// of a foreign key, at most once.
type Restoration struct {
	source  Source
	visitor Visitor
	// steps is a queue, because a chain of rows can be longer than a stack should be.
	steps    []func() error
	visited  map[rowID]bool
	restored map[restoredValue]bool
	searches map[search]map[string][]candidate

	// These hold the row in progress.
	row       merge.Row
	tombstone merge.Tombstone
	encoded   []byte
}

type rowID struct {
	table commit.TableID
	key   string
}

// restoredValue is a referenced value that a restored row holds.
type restoredValue struct {
	key       *schema.ForeignKey
	reference string
}

// NewRestoration returns a restoration without rows.
func NewRestoration(source Source, visitor Visitor) *Restoration {
	return &Restoration{
		source: source, visitor: visitor,
		visited: map[rowID]bool{}, restored: map[restoredValue]bool{}, searches: map[search]map[string][]candidate{},
	}
}

// AddRow adds the row at key, which must stay valid. It is skipped unless it is deleted.
func (r *Restoration) AddRow(table *schema.Table, key []byte) {
	if id := (rowID{table.ID, string(key)}); !r.visited[id] {
		r.visited[id], r.steps = true, append(r.steps, func() error { return r.visitRow(table, key) })
	}
}

// AddParent adds the row that reference refers to, unless one is shown.
func (r *Restoration) AddParent(key *schema.ForeignKey, reference string) {
	if reference != "" {
		r.steps = append(r.steps, func() error { return r.visitParent(key, reference) })
	}
}

// Run visits the rows that were added, and all that follow from them.
func (r *Restoration) Run() (err error) {
	for ; len(r.steps) > 0 && err == nil; r.steps = r.steps[1:] {
		err = r.steps[0]()
	}
	return err
}

func (r *Restoration) readTimeline(table *schema.Table, key []byte, row *merge.Row) (*merge.Timeline, error) {
	records, err := r.source.GetHistory(table.ID, key, row)
	return new(merge.NewTimeline(row, records)), err
}

func (r *Restoration) visitRow(table *schema.Table, key []byte) error {
	if err := r.loadRow(table, key); err != nil || !r.row.IsDeleted() {
		return err
	}
	return r.restoreRow(table, key)
}

// visitParentRow is visitRow for the row whose primary key is reference, if that can only mean one row.
func (r *Restoration) visitParentRow(key *schema.ForeignKey, reference string) error {
	id, rowKey := rowID{key.Parent.ID, reference}, []byte(reference)
	if r.visited[id] {
		return nil
	}
	switch err := r.loadRow(key.Parent, rowKey); {
	case err != nil || r.row.IsShown():
		return err
	case len(r.row.Versions) == 0 || r.tombstone.IsAmbiguous:
		return r.visitor.ReportMissingParent(key)
	}
	r.visited[id] = true
	return r.restoreRow(key.Parent, rowKey)
}

// loadRow sets row, and tombstone if that is deleted.
func (r *Restoration) loadRow(table *schema.Table, key []byte) error {
	stored, err := r.source.GetRow(table.ID, key)
	if err != nil {
		return err
	} else if !stored.IsDeleted() {
		r.row.Versions = append(r.row.Versions[:0], stored.GetPresence()...)
		return nil
	}
	// The visitor can keep the values, so they must not alias the source.
	r.encoded = stored.Append(r.encoded[:0])
	if err := r.row.Decode(bytes.Clone(r.encoded)); err != nil {
		return err
	}
	timeline, err := r.readTimeline(table, key, &r.row)
	if err == nil {
		r.tombstone = timeline.GetTombstone(table)
	}
	return err
}

func (r *Restoration) restoreRow(table *schema.Table, key []byte) error {
	contents, err := r.visitor.RestoreRow(table, key, &r.row, &r.tombstone)
	for _, values := range contents {
		for _, foreignKey := range table.ForeignKeys {
			r.AddParent(foreignKey, EncodeReference(foreignKey, values))
		}
		for _, foreignKey := range table.ReferencedBy {
			reference := EncodeReferenced(foreignKey, values)
			if !RefersToPrimaryKey(foreignKey) {
				r.restored[restoredValue{foreignKey, reference}] = true
			}
			if err == nil && reference != "" && foreignKey.ChangesChildrenOnDelete() {
				err = r.visitChildren(foreignKey, reference, r.tombstone.Deletions)
			}
		}
	}
	return err
}

func (r *Restoration) visitParent(key *schema.ForeignKey, reference string) error {
	if key.Parent == nil {
		return r.visitor.ReportMissingParent(key)
	}
	if RefersToPrimaryKey(key) {
		return r.visitParentRow(key, reference)
	}
	isShown := r.restored[restoredValue{key, reference}]
	err := r.source.FindRows(key.Parent, key.ParentIndex, []byte(reference), func([]byte) error { isShown = true; return nil })
	if err != nil || isShown {
		return err
	}
	parents, err := r.searchRows(search{key, searchDeletedParents}, reference)
	if err != nil || len(parents) == 0 {
		return cmp.Or(err, r.visitor.ReportMissingParent(key))
	}
	r.AddRow(key.Parent, slices.MaxFunc(parents, func(left, right candidate) int { return cmp.Compare(left.clock, right.clock) }).key)
	return nil
}

// visitChildren visits the children of reference to which deletions applied the action of key. It skips a child
// that another commit deleted or detached too.
func (r *Restoration) visitChildren(key *schema.ForeignKey, reference string, deletions []causal.Dot) error {
	kind := searchDetachedChildren
	if key.CascadesOnDelete() {
		kind = searchDeletedChildren
	}
	children, err := r.searchRows(search{key, kind}, reference)
	for index := 0; index < len(children) && err == nil; index++ {
		switch child := children[index]; {
		case slices.ContainsFunc(child.writers, func(dot causal.Dot) bool { return !slices.Contains(deletions, dot) }):
		case kind == searchDeletedChildren:
			r.AddRow(key.Child, child.key)
		default:
			err = r.visitor.ReattachChild(key, child.key, child.prior)
		}
	}
	return err
}

// search is a scan of one side of a foreign key, for rows that its index does not list under their value.
type search struct {
	key  *schema.ForeignKey
	kind searchKind
}

type searchKind uint8

const (
	searchDeletedParents searchKind = iota
	searchDeletedChildren
	searchDetachedChildren // shown rows whose reference was set to NULL
)

// candidate is a row that a search found.
type candidate struct {
	key []byte
	// writers lists the commits that deleted or detached the row. clock is that of a deletion.
	writers []causal.Dot
	clock   causal.Clock
	// prior is what a detached row showed before.
	prior []value.Value
}

func (r *Restoration) searchRows(scan search, reference string) (_ []candidate, err error) {
	found := r.searches[scan]
	if found == nil {
		found = map[string][]candidate{}
		add := func(reference string, row candidate) { found[reference] = append(found[reference], row) }
		if r.searches[scan] = found; scan.kind == searchDetachedChildren {
			err = r.scanDetachedChildren(scan.key, add)
		} else {
			err = r.scanDeletedRows(scan, add)
		}
	}
	return found[reference], err
}

// scanDeletedRows calls add with the value that each deleted row would show if it were restored without its edits.
func (r *Restoration) scanDeletedRows(scan search, add func(string, candidate)) error {
	table, encode := scan.key.Child, EncodeReference
	if scan.kind == searchDeletedParents {
		table, encode = scan.key.Parent, EncodeReferenced
	}
	var draft merge.Draft
	var projection merge.Projection
	return r.source.ScanDeletedRows(table.ID, func(key []byte, row *merge.Row) error {
		timeline, err := r.readTimeline(table, key, row)
		if err != nil {
			return err
		}
		tombstone := timeline.GetTombstone(table)
		if draft.Reset(table, row, commit.KindResolution); errors.Is(draft.RestoreWithoutEdits(&tombstone), merge.ErrContentCollected) {
			return nil
		}
		values, err := projection.GetValues(table, key, draft.GetRow())
		if err == nil {
			add(encode(scan.key, values), candidate{key: bytes.Clone(key), writers: listDeleters(row), clock: row.Versions[0].Clock})
		}
		return err
	})
}

func listDeleters(row *merge.Row) (deleters []causal.Dot) {
	for _, version := range row.GetPresence() {
		if version.IsDeletion() && version.Priority != commit.Pending {
			deleters = append(deleters, version.GetOrigin())
		}
	}
	return deleters
}

// scanDetachedChildren calls add with the reference that each row without one had before its latest write, unless
// garbage collection removed it.
func (r *Restoration) scanDetachedChildren(key *schema.ForeignKey, add func(string, candidate)) error {
	nullPrefix := key.Child.Columns[key.ChildIndex.Positions[0]].Type.AppendKey(nil, value.Null)
	return r.source.FindRows(key.Child, key.ChildIndex, nullPrefix, func(childKey []byte) error {
		row, err := r.source.GetRow(key.Child.ID, childKey)
		if err != nil {
			return err
		}
		var prior merge.Row
		writer := GetReferenceVersion(key, row).Dot
		timeline, err := r.readTimeline(key.Child, childKey, row)
		if err != nil || errors.Is(timeline.Rewind(&prior, func(dot causal.Dot) bool { return dot == writer }), merge.ErrContentCollected) {
			return err
		}
		values, err := new(merge.Projection).GetValues(key.Child, childKey, &prior)
		if reference := EncodeReference(key, values); reference != "" {
			for position := range values {
				values[position] = bytes.Clone(values[position])
			}
			add(reference, candidate{key: bytes.Clone(childKey), writers: []causal.Dot{writer}, prior: values})
		}
		return err
	})
}
