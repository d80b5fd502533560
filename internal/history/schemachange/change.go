// Package schemachange applies the schema changes of SQL statements so that a migration hides nothing that it has not carried over.
//
// A drop covers the writes that its node holds, except those after its Cutoff, which a copy of the dropped table or column can have missed. Those become
// schema conflicts, as if they had arrived after the drop. So do the rows whose conflict or review the drop would end.
package schemachange

import (
	"context"
	"errors"
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/store"
)

// Origin describes the statement and the connection that make a change.
type Origin struct {
	// DroppedTables lists the tables that the statement drops.
	DroppedTables []commit.TableID
	// Cutoff is nil if none is stated. The drop of stored values of a replicated table then covers all writes, unless RefuseDrop fails.
	Cutoff     *Cutoff
	RefuseDrop func(*schema.Table) error
}

// Apply is store.Transaction.ChangeSchema for a change of origin.
func Apply(ctx context.Context, transaction *store.Transaction, change schema.Change, origin Origin) error {
	view, catalog := transaction.GetView(), transaction.GetCatalog()
	switch table := catalog.Tables[change.Table]; {
	case (change.Kind == schema.KindDropColumn || change.Kind == schema.KindDropTable) && table != nil && table.IsLocal:
		var err error
		if change.Successors, err = listSuccessors(view, table, change.Column); err != nil {
			return err
		}
	case change.Kind == schema.KindAddForeignKey:
		return addForeignKey(ctx, transaction, change, origin.Cutoff)
	case change.Kind == schema.KindCreateIndex, change.Kind == schema.KindAddCheck:
		if err := transaction.ChangeSchema(change); err != nil {
			return err
		}
		return keepConstraintConflicts(ctx, transaction)
	}
	return transaction.ChangeSchemaExcept(change, func(planned *schema.Table) ([]causal.Dot, error) {
		table := view.GetCatalog().Tables[planned.ID]
		if table == nil || table.IsLocal {
			return nil, nil
		}
		d := drop{ctx: ctx, view: view, rows: view.NewRowReaders(), table: table, contested: store.ContestedRows{}}
		defer d.rows.Close()
		d.isLive = func(other *schema.Table) bool {
			return catalog.Tables[other.ID].Drop == nil && !slices.Contains(origin.DroppedTables, other.ID) &&
				(change.Kind != schema.KindDropDatabase || other.DatabaseID != change.Database)
		}
		if change.Column != 0 {
			if d.column = findLiveColumn(table, change.Column); d.column == nil {
				return nil, nil
			}
		}
		var missed []causal.Dot
		var err error
		if origin.Cutoff != nil {
			missed, err = d.findMissedWrites(origin.Cutoff)
		} else if d.column == nil || d.column.IsStored {
			err = origin.RefuseDrop(table)
		}
		if err == nil {
			err = d.contestOpenRows()
		}
		transaction.ContestDrop(table.ID, d.contested)
		return missed, err
	})
}

func findLiveColumn(table *schema.Table, id commit.ColumnID) *schema.Column {
	if position := table.GetPosition(id); position >= 0 {
		return table.Columns[position]
	}
	return nil
}

// commitOrder relates the commits of a view to one of them.
type commitOrder struct {
	isAncestor, isDescendant func(causal.Dot) bool
}

func (o *commitOrder) isConcurrent(dot causal.Dot) bool {
	return !o.isAncestor(dot) && !o.isDescendant(dot)
}

// loadCommitOrder returns nil if the log lacks dot. A pruned commit counts as its ancestor. A branch's merge has seen only the branch's base.
func loadCommitOrder(ctx context.Context, view *store.View, dot causal.Dot) (*commitOrder, error) {
	header, err := findHeader(view, dot)
	if header == nil {
		return nil, err
	}
	heads, hasSnapshot := store.FindSnapshotHeads(header)
	if !hasSnapshot {
		heads = []causal.Dot{dot}
	}
	ancestors := view.Store.GetGraph().Expand(nil)
	for _, head := range heads {
		found, err := history.FindAncestors(ctx, view, head)
		if err != nil {
			return nil, err
		}
		ancestors.Unite(found)
	}
	isDescendant, err := history.FindObservers(ctx, view, dot)
	return &commitOrder{func(other causal.Dot) bool { return other == dot || ancestors.Covers(other) || view.IsPruned(other) }, isDescendant}, err
}

// findHeader returns nil if the log lacks dot.
func findHeader(view *store.View, dot causal.Dot) (*commit.Header, error) {
	if dot.IsZero() {
		return nil, nil
	}
	block, err := view.FindLogBlock(dot)
	if errors.Is(err, commitlog.ErrPruned) || errors.Is(err, commitlog.ErrHistoryPending) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	headers, err := block.GetHeaders()
	if index := slices.IndexFunc(headers, func(header commit.Header) bool { return header.Dot == dot }); index >= 0 {
		return &headers[index], err
	}
	return nil, err
}
