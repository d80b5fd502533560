package backend

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// TraceCopies records the table whose rows insert, which is about to execute, copies; see
// store.Transaction.MarkCopied. origins has, for each column of its query, the stored column that it shows unchanged, or nil.
func TraceCopies(ctx *sql.Context, insert *plan.InsertInto, origins []*sql.Column) error {
	tracer, transaction := assignmentTracer{ctx: ctx}, getTransaction(ctx)
	sources := tracer.listTables(insert.Source)
	for _, target := range tracer.listTables(insert.Destination) {
		for _, source := range sources {
			if err := tracer.recordLocalRowCopy(insert, origins, source, target); err != nil {
				return err
			}
			showsColumn := func(origin *sql.Column, column *schema.Column) bool {
				return origin != nil && strings.EqualFold(origin.Name, column.Name) && strings.EqualFold(origin.Source, source.definition.Name)
			}
			isCopiedKey := func(position, sourcePosition int) bool {
				name := target.definition.Columns[position].Name
				if len(insert.ColumnNames) > 0 {
					position = slices.IndexFunc(insert.ColumnNames, func(listed string) bool { return strings.EqualFold(listed, name) })
				}
				return position >= 0 && position < len(origins) && showsColumn(origins[position], source.definition.Columns[sourcePosition])
			}
			isCopiedColumn := func(column *schema.Column) bool {
				return slices.ContainsFunc(origins, func(origin *sql.Column) bool { return showsColumn(origin, column) })
			}
			if source.branchName != target.branchName || source.definition.IsLocal || target.definition.IsLocal {
				continue
			}
			opened, err := transaction.open(ctx, target.branchName)
			if err != nil {
				return err
			}
			catalog, targetID, sourceID := opened.GetCatalog(), target.definition.ID, source.definition.ID
			keepsKeys := slices.EqualFunc(target.definition.Primary.Positions, source.definition.Primary.Positions, isCopiedKey) &&
				catalog.IsCopyTarget(targetID, sourceID) &&
				(source.definition.HasColumnMajority(isCopiedColumn) || catalog.ResemblesSource(target.definition, source.definition))
			if !keepsKeys {
				continue
			} else if transaction.Statement.copySources == nil {
				transaction.Statement.copySources = map[commit.TableID]commit.TableID{}
			}
			transaction.Statement.copySources[targetID] = sourceID
		}
	}
	return nil
}

// markCopied follows the insert of a row with values into table.
func (t *Transaction) markCopied(target *source, table *schema.Table, values []value.Value) {
	if copied, isCopy := t.Statement.copySources[table.ID]; isCopy {
		target.MarkCopied(table.ID, table.AppendKey(nil, table.Primary, values), copied)
	}
}
