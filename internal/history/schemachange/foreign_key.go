package schemachange

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

func addForeignKey(ctx context.Context, transaction *store.Transaction, change schema.Change, cutoff *Cutoff) error {
	planned, catalog, err := transaction.GetCatalog().Plan(change, nil)
	if err != nil {
		return err
	}
	keys := catalog.Tables[planned.Table].ForeignKeys
	if index := slices.IndexFunc(keys, func(key *schema.ForeignKey) bool { return key.ID == planned.NewForeignKey.ID }); index >= 0 && keys[index].Parent != nil {
		if key := keys[index]; key.HasMoved() {
			if err = distrustConcurrentChildren(ctx, transaction, catalog, key); cutoff != nil {
				transaction.DistrustParents(key.ID, cutoff.isMissed)
			}
		} else if key.ParentIndex == key.Parent.Primary && key.RefersToUniqueKey() {
			change.CopyMasks, err = listCopyMasks(ctx, transaction.GetView(), key.Parent)
		}
	}
	if err != nil {
		return err
	}
	return transaction.ChangeSchema(change)
}

// maxCopyMaskCount bounds Change.CopyMasks. The rows of one copy have one mask, unless their originals had identities of their own.
const maxCopyMaskCount = 3

// listCopyMasks returns the Change.CopyMasks of a foreign key to parent. A node that lacks the foreign key marks no reference to a copy.
func listCopyMasks(ctx context.Context, view *store.View, parent *schema.Table) ([]uint32, error) {
	if view.GetTableCounts(parent.ID).Copies == 0 || parent.ReplacesParent {
		return nil, nil
	}
	rowCounts := map[uint32]int{}
	err := view.ScanRows(parent.ID, func(birthKey []byte, record *merge.Record) error {
		if row := record.SelectRow(0); row.IsShown() && row.AsRecord().HasCopyMark() {
			if mask := row.GetIdentity(birthKey) ^ merge.GetDefaultIdentity(birthKey, 0); mask != 0 {
				rowCounts[mask]++
			}
		}
		return ctx.Err()
	})
	masks := slices.SortedFunc(maps.Keys(rowCounts), func(left, right uint32) int {
		return cmp.Or(cmp.Compare(rowCounts[right], rowCounts[left]), cmp.Compare(left, right))
	})
	return masks[:min(len(masks), maxCopyMaskCount)], err
}

// distrustConcurrentChildren precedes the addition of key, which has moved. The migration cannot have matched to the new parents a reference
// that is concurrent with the creation of their table, or with the drop of the former foreign key, nor one to a row that took a used key after that creation.
func distrustConcurrentChildren(ctx context.Context, transaction *store.Transaction, catalog *schema.Catalog, key *schema.ForeignKey) error {
	view, former := transaction.GetView(), key.FormerTargets[len(key.FormerTargets)-1]
	creation, _ := catalog.GetCreation(key.Parent.ID, key.ParentColumns[0].ID)
	for _, step := range []causal.Dot{creation, catalog.FindDrop(former.DropClock)} {
		order, err := loadCommitOrder(ctx, view, step)
		if err != nil {
			return err
		} else if order != nil {
			transaction.DistrustReferences(key.ID, order.isConcurrent)
		}
		if order != nil && step == creation {
			transaction.DistrustParents(key.ID, func(writer causal.Dot) bool { return !order.isAncestor(writer) })
		}
	}
	return nil
}
