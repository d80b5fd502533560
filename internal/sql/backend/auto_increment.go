package backend

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/autoincrement"
	"meshdb/internal/storage/store"
)

// keyAllocator generates the AUTO_INCREMENT keys of one table for one transaction. It must be closed.
type keyAllocator struct {
	generator *autoincrement.Generator
	isBigint  bool
	written   keyReader
	// onNode is set on a branch whose node has the column too, and can have received keys since the fork.
	onNode     *keyReader
	branchName string
}

func (p *Provider) newKeyAllocator(target *source, table *schema.Table) keyAllocator {
	position := findAutoIncrementPosition(table)
	allocator := keyAllocator{
		generator: p.keys, isBigint: table.Columns[position].GeneratesBigintKeys(), written: newKeyReader(target.Transaction, table, position), branchName: target.branchName,
	}
	if target.branchName != "" && !isTemporary(target.branchName) {
		node, columnID := p.store.Begin(), table.Columns[position].ID
		if nodeTable := node.GetCatalog().Tables[table.ID]; nodeTable != nil && nodeTable.Drop == nil && nodeTable.GetPosition(columnID) >= 0 {
			allocator.onNode = new(newKeyReader(node, nodeTable, nodeTable.GetPosition(columnID)))
		} else {
			node.Rollback()
		}
	}
	return allocator
}

func (a keyAllocator) close() {
	if a.written.close(); a.onNode != nil {
		a.onNode.close()
		a.onNode.transaction.Rollback()
	}
}

func getInterleaving(ctx *sql.Context) autoincrement.Interleaving {
	getVariable := func(name string) uint64 {
		setting, _ := ctx.GetSessionVariable(ctx, name)
		number, _ := setting.(int64)
		return uint64(number)
	}
	if increment := getVariable("auto_increment_increment"); increment > 1 {
		return autoincrement.Interleaving{Increment: increment, Offset: getVariable("auto_increment_offset")}
	}
	return autoincrement.Interleaving{}
}

// generateKeys returns the first of count keys, which are auto_increment_increment apart.
func (a keyAllocator) generateKeys(ctx *sql.Context, count uint64, continuesStatement bool) (uint64, error) {
	interleaving := getInterleaving(ctx)
	if isTemporary(a.branchName) {
		return interleaving.TakeKeys(&getTransaction(ctx).temporaryTables[a.branchName].lastKey, count), nil
	}
	table, position := a.written.table, a.written.position
	request := autoincrement.Request{
		Table: table.ID, IsBigint: a.isBigint, Count: count, Interleaving: interleaving, ContinuesStatement: continuesStatement,
		IsTaken: func(key uint64) (isTaken bool, err error) {
			if isTaken, err = a.written.isKeyTaken(key); !isTaken && err == nil && a.onNode != nil {
				isTaken, err = a.onNode.isKeyTaken(key)
			}
			if isTaken { // the search can be long
				err = cmp.Or(err, ctx.Err())
			}
			return isTaken, err
		},
		FindHighestKey: func(start, end uint64) (uint64, error) {
			return a.written.findFirstKey(store.KeyRange{Lower: a.written.encodeKey(start), Upper: a.written.encodeKey(end), Reverse: true})
		},
		FindHighestTakenKey: a.written.findHighestTakenKey,
	}
	if table.IsLocal {
		return a.generator.GenerateLocalKeys(request)
	}
	if base := a.written.transaction.GetView().GetScope(); base != nil {
		request.TakenKeys = base.TakenKeys
	}
	keys, err := a.generator.GenerateKeys(request)
	if keys.Warning != "" {
		ctx.Warn(mysql.ERUnknownError, "table %s: %s", table.Name, keys.Warning)
	}
	if err == nil && slices.Contains(table.Primary.Positions, position) {
		a.written.transaction.MarkGenerated(table.ID, position, int64(keys.First), int64(keys.First+(count-1)*interleaving.GetStep()))
	}
	return keys.First, err
}

// GenerateKey returns the next AUTO_INCREMENT key of table, which is in transaction, outside any statement.
func (p *Provider) GenerateKey(ctx context.Context, transaction *store.Transaction, table *schema.Table) (uint64, error) {
	allocator := p.newKeyAllocator(&source{Transaction: transaction, branchName: transaction.GetView().Store.GetOptions().BranchName}, table)
	defer allocator.close()
	return allocator.generateKeys(sql.NewContext(ctx), 1, false)
}

// GetNextAutoIncrementValue leaves an explicit value to recordWrittenKey, since its row may not be written.
func (t *table) GetNextAutoIncrementValue(ctx *sql.Context, explicit any) (uint64, error) {
	if explicit != nil {
		return 0, nil
	}
	transaction := getTransaction(ctx)
	ids := &transaction.Statement.InsertIDs
	if ids.next == ids.end {
		source, err := transaction.openForWrite(ctx, t.branchName)
		if err != nil {
			return 0, err
		}
		allocator := transaction.provider.newKeyAllocator(source, t.definition)
		defer allocator.close()
		count := uint64(max(ids.RowCount-int(transaction.Statement.RowCounts.Inserted), 1))
		first, err := allocator.generateKeys(ctx, count, ids.end != 0)
		if err != nil {
			return 0, err
		}
		ids.interleaving = getInterleaving(ctx)
		ids.next, ids.end = first, first+count*ids.interleaving.GetStep()
	}
	ids.generationCount++
	return ids.next, nil
}

// InsertIDs holds the AUTO_INCREMENT values of an INSERT. Zero means none.
type InsertIDs struct {
	// FirstGenerated and LastWritten are the values that MySQL reports.
	FirstGenerated, LastWritten uint64
	// RowCount is the number of rows of VALUES. Drivers compute their keys from the first, so they must be consecutive.
	RowCount int
	// next and end bound the values that the statement has reserved. A row that turns out to be a duplicate uses none.
	next, end       uint64
	interleaving    autoincrement.Interleaving
	generationCount int
}

// recordWrittenKey follows the write of the row after, so that later keys do not repeat an explicit one. before is nil for an insert.
func (t *Transaction) recordWrittenKey(table *schema.Table, before, after []value.Value) error {
	position := findAutoIncrementPosition(table)
	if position < 0 || after[position][0] != value.TagInteger {
		return nil
	}
	ids, key := &t.Statement.InsertIDs, getPositiveKey(after[position])
	if ids.LastWritten = uint64(after[position].GetInteger()); key == 0 || before != nil && slices.Equal(before[position], after[position]) {
		return nil
	}
	if ids.next <= key && key < ids.end {
		if key == ids.next {
			ids.FirstGenerated = cmp.Or(ids.FirstGenerated, key)
		}
		ids.next = ids.interleaving.GetKeyAfter(key)
		return nil
	}
	isAdvanced, err := t.advanceKeysPast(table, key)
	if isAdvanced && key >= ids.end {
		ids.next = ids.end
	}
	return err
}

// advanceKeysPast is autoincrement.Generator.AdvancePast for any permanent table.
func (p *Provider) advanceKeysPast(table *schema.Table, key uint64) (isAdvanced bool, _ error) {
	if table.IsLocal {
		return true, p.keys.AdvanceLocalPast(table.ID, key)
	}
	return p.keys.AdvancePast(table.ID, table.Columns[findAutoIncrementPosition(table)].GeneratesBigintKeys(), key)
}

// advanceKeysPast is that of Provider, and also takes a temporary table.
func (t *Transaction) advanceKeysPast(table *schema.Table, key uint64) (isAdvanced bool, _ error) {
	for _, temporary := range t.temporaryTables {
		if getOnlyTable(temporary.GetCatalog()) == table {
			temporary.lastKey = max(temporary.lastKey, key)
			return true, nil
		}
	}
	return t.provider.advanceKeysPast(table, key)
}

// setNextKey applies the table option AUTO_INCREMENT = nextKey.
func setNextKey(ctx *sql.Context, table *schema.Table, branchName string, nextKey uint64) error {
	transaction, position := getTransaction(ctx), findAutoIncrementPosition(table)
	target, err := transaction.openForWrite(ctx, branchName)
	if err != nil || position < 0 || nextKey <= 1 {
		return err
	}
	isAdvanced, err := transaction.advanceKeysPast(table, nextKey-1)
	if !isAdvanced {
		ctx.Warn(mysql.ERUnknownError, "AUTO_INCREMENT = %d has no effect on table %s: it applies only to the founder's keys, below %d",
			nextKey, table.Name, autoincrement.FounderRangeEnd)
	}
	if !isAdvanced || err != nil || branchName != "" || table.IsLocal {
		return err
	}
	replicatedKey, err := findReplicatedCounter(target, table)
	if err == nil && nextKey > replicatedKey {
		target.SetSetting(commit.Setting{Key: formatNextKeySetting(table), Value: binary.AppendUvarint(nil, nextKey)})
	}
	return err
}

// formatNextKeySetting returns the key of the setting by which other nodes know the founder's AUTO_INCREMENT = N, which no row shows.
func formatNextKeySetting(table *schema.Table) string {
	return fmt.Sprintf("next-key/%016x", uint64(table.ID))
}

// findReplicatedCounter is findCounter without this node's cursor.
func findReplicatedCounter(opened *source, table *schema.Table) (nextKey uint64, _ error) {
	reader := newKeyReader(opened.Transaction, table, findAutoIncrementPosition(table))
	defer reader.close()
	var upper []byte
	if !table.IsLocal {
		upper = reader.encodeKey(autoincrement.FounderRangeEnd)
	}
	takenKey, err := reader.findTakenKeyBelow(upper)
	settings, listErr := opened.GetView().ListSettings(formatNextKeySetting(table))
	declaredKey, _ := binary.Uvarint(settings[formatNextKeySetting(table)])
	return max(takenKey+1, declaredKey), cmp.Or(err, listErr)
}

func findAutoIncrementPosition(table *schema.Table) int {
	return slices.IndexFunc(table.Columns, func(column *schema.Column) bool { return column.AutoIncrement })
}

// PeekNextAutoIncrementValue returns 1, which information_schema shows as NULL, unless this node counts the table's keys from 1.
func (t *table) PeekNextAutoIncrementValue(ctx *sql.Context) (uint64, error) {
	nextKey, isCounting, err := t.findCounter(ctx)
	if !isCounting {
		return 1, err
	}
	return nextKey, err
}

// findCounter returns the AUTO_INCREMENT with which a copy of the table repeats no key that was counted from 1. isCounting is true if that
// is this node's next key.
func (t *table) findCounter(ctx *sql.Context) (nextKey uint64, isCounting bool, _ error) {
	transaction, position := getTransaction(ctx), findAutoIncrementPosition(t.definition)
	if position < 0 {
		return 1, false, nil
	} else if isTemporary(t.branchName) {
		return transaction.temporaryTables[t.branchName].lastKey + 1, true, nil
	}
	source, err := transaction.open(ctx, t.branchName)
	if err != nil {
		return 1, false, err
	}
	replicatedKey, err := findReplicatedCounter(source, t.definition)
	countedKey, isCounting, countErr := transaction.provider.keys.GetLastCountedKey(t.definition.ID, t.definition.Columns[position].GeneratesBigintKeys(), t.definition.IsLocal)
	return max(replicatedKey, countedKey+1), isCounting, cmp.Or(err, countErr)
}

// dumpedTable is a table in SHOW CREATE TABLE, which has the counter on every node.
type dumpedTable struct{ declaredTable }

func (t dumpedTable) PeekNextAutoIncrementValue(ctx *sql.Context) (uint64, error) {
	nextKey, _, err := t.findCounter(ctx)
	return nextKey, err
}

func (t *table) AutoIncrementSetter(*sql.Context) sql.AutoIncrementSetter { return ignoringSetter{} }

// ignoringSetter ignores the reset by TRUNCATE, because other nodes can still refer to the deleted keys.
type ignoringSetter struct{}

func (ignoringSetter) SetAutoIncrementValue(*sql.Context, uint64) error      { return nil }
func (ignoringSetter) AcquireAutoIncrementLock(*sql.Context) (func(), error) { return func() {}, nil }
func (ignoringSetter) Close(*sql.Context) error                              { return nil }
