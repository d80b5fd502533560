package changeset

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"meshdb/internal/base/concurrent"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
)

// keyClaim describes the primary key of a planned row.
type keyClaim struct {
	// previousKey and key are nil unless the row is live before and after the change.
	previousKey, key []byte
	// source is the version that the change writes again as the claim of key, without its value, or nil.
	source *merge.Version
}

func findKeyClaim(row draftedRow) (claim keyClaim) {
	copyKey := func(state *merge.Row) []byte {
		if !state.IsShown() {
			return nil
		} else if key := state.GetKey(row.record.Key); !bytes.Equal(key, row.record.Key) {
			return bytes.Clone(key)
		}
		return row.record.Key
	}
	if claim.previousKey, claim.key = copyKey(row.before), copyKey(row.after); claim.key != nil &&
		(!claim.keepsKey() || row.after.GetKeyRank().Dot.Epoch == 0) {
		claim.source = &merge.Version{Stamp: row.KeyClaim.Stamp, Priority: row.KeyClaim.Priority}
	}
	return claim
}

func (c *keyClaim) keepsKey() bool { return bytes.Equal(c.key, c.previousKey) }

// keyHolder is the highest row that has a claimed key both before and after the change, by a version that the change leaves.
type keyHolder struct {
	id       merge.RowID
	priority commit.Priority
	// yields is true if the claimant gets the key.
	yields bool
}

// rankKeyClaims keeps shown each row whose key the change gives to another, unless it was a hidden duplicate of that row for the
// change's author. Of several claims, the one that ranked highest for that author gets a free key.
func (p *Plan) rankKeyClaims(ctx context.Context) error {
	claims := p.selectRows(func(row *plannedRow) bool { return row.source != nil })
	compareKeys := func(left, right rowHandle) int {
		return cmp.Or(cmp.Compare(left.record.table.ID, right.record.table.ID), bytes.Compare(left.getRow().key, right.getRow().key))
	}
	slices.SortStableFunc(claims, func(left, right rowHandle) int {
		return cmp.Or(compareKeys(left, right), merge.CompareKeyRanks(left.getRow().source, right.getRow().source),
			bytes.Compare(left.record.Key, right.record.Key), cmp.Compare(left.generation, right.generation))
	})
	ranked := make([]rankedClaim, len(claims))
	err := concurrent.RunOnAllCores(ctx, (len(claims)+chunkRowCount-1)/chunkRowCount, func(chunk int) (err error) {
		rows := p.view.NewRowReaders()
		defer rows.Close()
		for index := chunk * chunkRowCount; index < min(len(claims), (chunk+1)*chunkRowCount) && err == nil; index++ {
			ranked[index], err = p.describeClaim(rows, claims[index].getRow())
		}
		return err
	})
	for end := len(claims); end > 0 && err == nil; {
		start := end - 1
		for start > 0 && compareKeys(claims[start-1], claims[start]) == 0 {
			start--
		}
		err, end = p.constrainClaims(ranked[start:end]), start
	}
	return err
}

// rankedClaim is a claim of a key, with the key's keyHolder or nil.
type rankedClaim struct {
	rowHandle
	holder *keyHolder
	// isShown is true if the key shows the row before the change, and isNew if the row has another key then, or is not live.
	isShown, isNew bool
}

// constrainClaims takes the claims of one key, in the author's order. If one is the shown row's, the new ones come last, whatever that order.
func (p *Plan) constrainClaims(claims []rankedClaim) (err error) {
	isNew := func(claim rankedClaim) bool { return claim.isNew }
	isContested := slices.ContainsFunc(claims, func(claim rankedClaim) bool { return claim.isShown }) && slices.ContainsFunc(claims, isNew)
	if isContested {
		index := slices.IndexFunc(claims, func(claim rankedClaim) bool { return !claim.isNew })
		claims[0], claims[index] = claims[index], claims[0]
	}
	first, holder := claims[0], claims[0].holder
	for index := len(claims) - 1; index >= 0 && err == nil; index-- {
		if index > 0 || holder != nil && !holder.yields {
			err = p.constrainRow(claims[index].rowHandle, func(constraint *merge.RowConstraint) { constraint.YieldsKey = true })
		} else if isContested { // the change can have made its claim pending, like those that yield
			err = p.constrainRow(first.rowHandle, func(constraint *merge.RowConstraint) { constraint.DefendsKey = true })
		}
	}
	// A new derived claim outranks any but a direct one, and a new pending claim an older pending one.
	if err == nil && holder != nil && (holder.yields && holder.priority == commit.Direct || !holder.yields && holder.priority == commit.Pending) {
		err = p.constrainRow(p.addRow(first.record.table, holder.id), func(constraint *merge.RowConstraint) {
			constraint.YieldsKey, constraint.DefendsKey = holder.yields, !holder.yields
		})
	}
	return err
}

func (p *Plan) describeClaim(rows *store.RowReaders, claimant *plannedRow) (rankedClaim, error) {
	claim := rankedClaim{rowHandle: claimant.rowHandle, isNew: !claimant.keepsKey()}
	ids, err := rows.ListKeyHolders(claimant.record.table.ID, claimant.key)
	if len(ids) == 0 {
		return claim, err
	}
	claim.isShown = p.findRow(claimant.record.table.ID, ids[0]) == claimant
	claim.holder, err = p.findHolder(rows, claimant, ids, claim.isShown)
	return claim, err
}

// findHolder returns nil if the key of claimant has no keyHolder among ids, the rows that have it before the change.
func (p *Plan) findHolder(rows *store.RowReaders, claimant *plannedRow, ids []merge.RowID, isShown bool) (*keyHolder, error) {
	table := claimant.record.table.ID
	index := slices.IndexFunc(ids, func(id merge.RowID) bool {
		planned := p.findRow(table, id)
		return planned == nil || planned.source == nil && bytes.Equal(planned.key, claimant.key)
	})
	if index < 0 {
		return nil, nil
	}
	stored, err := rows.GetRow(table, []byte(ids[index].Key))
	if err != nil {
		return nil, err
	}
	rank := stored.SelectRow(ids[index].Generation).GetKeyRank()
	holder := &keyHolder{id: ids[index], priority: rank.Priority, yields: isShown}
	isSeen, err := p.set.PrecedesOperation(rank.Stamp, claimant.record.Operations[len(claimant.record.Operations)-1].Header)
	// The change's author had deleted or moved a holder that the plan changes, or that an earlier merge has kept.
	if isSeen && p.findRow(table, holder.id) == nil && (p.set.Kind == commit.KindRevert || claimant.keepsKey()) {
		holder.yields = merge.CompareKeyRanks(claimant.source, rank) < 0
	}
	return holder, err
}

// addRow returns the handle of a row whose record need not be in the change set.
func (p *Plan) addRow(table *schema.Table, id merge.RowID) rowHandle {
	record := p.findRecord(table.ID, []byte(id.Key))
	if index := slices.IndexFunc(p.added, func(added *plannedRecord) bool { return added.table == table && string(added.Key) == id.Key }); index >= 0 {
		record = p.added[index]
	} else if record == nil {
		record = &plannedRecord{Row: &Row{Key: []byte(id.Key)}, table: table}
		p.added = append(p.added, record)
	}
	return rowHandle{record, id.Generation}
}
