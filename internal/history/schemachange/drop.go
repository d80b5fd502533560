package schemachange

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// Cutoff says which writes a drop covers.
type Cutoff struct {
	// IsLater reports whether a commit is after the stated state, and IsOwn whether the dropping connection or branch has made it.
	IsLater, IsOwn func(causal.Dot) bool
	// CheckHistory fails if collection can have removed a write after that state.
	CheckHistory func() error
}

func (c *Cutoff) isMissed(dot causal.Dot) bool { return c.IsLater(dot) && !c.IsOwn(dot) }

// drop is the drop of table or, unless that is nil, of its column. view precedes it.
type drop struct {
	ctx    context.Context
	view   *store.View
	rows   *store.RowReaders
	table  *schema.Table
	column *schema.Column
	// isLive reports whether a table of view outlasts the statement.
	isLive func(*schema.Table) bool
	// contested holds the rows that need a conflict although the drop covers their writes.
	contested store.ContestedRows
}

// dropsColumn reports whether the drop includes the column id.
func (d *drop) dropsColumn(id commit.ColumnID) bool { return d.column == nil || d.column.ID == id }

// findMissedWrites returns the commits that the drop must not cover. A drop covers a prefix of each epoch, so a missed write that
// precedes one of its own connection goes to d.contested instead, as does one that is superseded.
func (d *drop) findMissedWrites(cutoff *Cutoff) (missed []causal.Dot, _ error) {
	own := causal.Coverage{}
	if err := d.scanLaterRows(cutoff, func(_ *merge.Record, row *merge.Row) error {
		for _, version := range row.Versions {
			if d.dropsColumn(version.Column.GetOwner()) && cutoff.IsLater(version.Dot) && cutoff.IsOwn(version.Dot) {
				own.Add(version.Dot)
			}
		}
		return nil
	}); err != nil {
		return nil, err
	}
	err := d.scanLaterRows(cutoff, func(record *merge.Record, row *merge.Row) error {
		for _, version := range row.Versions {
			if !cutoff.isMissed(version.Dot) {
				continue
			} else if !d.hidesWrite(row, &version) {
				if d.column != nil && isRestoration(&version) && row.IsShown() { // a copy can have skipped the deleted row
					d.contested.Add(row.GetID())
				}
			} else if own.Covers(version.Dot) {
				d.contested.Add(row.GetID(), cloneVersion(version))
			} else if missed = append(missed, version.Dot); !version.Origin.IsZero() && cutoff.isMissed(version.Origin) && !own.Covers(version.Origin) {
				missed = append(missed, version.Origin)
			}
		}
		return d.contestSupersededWrites(cutoff, record, row)
	})
	return missed, err
}

// scanLaterRows calls visit for each row with a version after cutoff.
func (d *drop) scanLaterRows(cutoff *Cutoff, visit func(*merge.Record, *merge.Row) error) error {
	return d.view.ScanRows(d.table.ID, func(_ []byte, record *merge.Record) error {
		for row := range record.IterateRows() {
			if slices.ContainsFunc(row.Versions, func(version merge.Version) bool { return cutoff.IsLater(version.Dot) }) {
				if err := visit(record, row); err != nil {
					return err
				}
			}
		}
		return d.ctx.Err()
	})
}

// hidesWrite reports whether version, of row, is an edit of what is dropped.
func (d *drop) hidesWrite(row *merge.Row, version *merge.Version) bool {
	if version.Column == commit.PresenceColumn {
		return d.column == nil && !version.HasFlag(merge.FlagRowless) && (version.Priority != commit.Pending || row.IsDeleted())
	}
	isOfInsert := func(presence merge.Version) bool { return presence.Dot == version.Dot && !presence.IsDeletion() }
	return d.dropsColumn(version.Column.GetOwner()) && (d.column == nil || !version.Value.IsNull() || !slices.ContainsFunc(row.GetPresence(), isOfInsert))
}

func isRestoration(version *merge.Version) bool {
	return version.Column == commit.PresenceColumn && version.Priority != commit.Pending && !version.IsDeletion() &&
		(version.Kind == commit.KindResolution || version.Kind == commit.KindRevert)
}

// contestSupersededWrites contests the superseded missed writes of row if the dropping connection has changed it, as by emptying the old table.
func (d *drop) contestSupersededWrites(cutoff *Cutoff, record *merge.Record, row *merge.Row) error {
	if !slices.ContainsFunc(row.Versions, func(version merge.Version) bool {
		return cutoff.IsLater(version.Dot) && cutoff.IsOwn(version.Dot) && (version.Column == commit.PresenceColumn || d.dropsColumn(version.Column.GetOwner()))
	}) {
		return nil
	} else if err := cutoff.CheckHistory(); err != nil {
		return fmt.Errorf("this connection has changed table %s, and what that replaced after the cutoff is unknown: %w", d.table.Name, err)
	}
	supersessions, err := d.rows.GetHistory(d.table.ID, record.BirthKey, record)
	for _, removed := range supersessions {
		for _, version := range removed.Versions {
			if cutoff.isMissed(version.Dot) && version.Generation == row.GetGeneration() && len(version.Value) > 0 && d.hidesWrite(row, &version) {
				d.contested.Add(row.GetID(), cloneVersion(version))
			}
		}
	}
	return err
}

func cloneVersion(version merge.Version) merge.Version {
	version.Value, version.Marks = bytes.Clone(version.Value), commit.NewMarks(slices.Clone(version.Marks.GetList()))
	return version
}
