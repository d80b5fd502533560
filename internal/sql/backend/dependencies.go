package backend

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// Dependencies is what a plan was told about the snapshots that it was made on. It pins none of them.
type Dependencies struct {
	catalogs           []catalogDependency
	tables             []tableDependency
	temporaryNameCount int
	// UsesRows is true if the planner read rows to choose an index. That choice suits only its statement.
	UsesRows bool
}

type catalogDependency struct {
	branchName string
	catalog    *schema.Catalog
}

type tableDependency struct {
	branchName string
	definition *schema.Table
	broken     []merge.Conflict
	rowCount   float64
}

// A plan is made again when a table's size, plus rowCountOffset, has changed by maxRowCountFactor.
const (
	maxRowCountFactor = 2
	rowCountOffset    = 16
)

// RecordDependencies calls makePlan, during which no table reports an exact row count, and returns what it read.
func RecordDependencies(ctx *sql.Context, makePlan func()) *Dependencies {
	t, recorded := getTransaction(ctx), &Dependencies{temporaryNameCount: getTransaction(ctx).temporaryNameCount}
	t.dependencies = recorded
	defer func() { t.dependencies = nil }()
	makePlan()
	return recorded
}

func (d *Dependencies) addCatalog(opened *source) {
	if d == nil {
		return
	}
	if added := (catalogDependency{opened.branchName, opened.GetCatalog()}); !slices.Contains(d.catalogs, added) {
		d.catalogs = append(d.catalogs, added)
	}
}

func (d *Dependencies) addTable(added tableDependency) {
	if d != nil && !slices.ContainsFunc(d.tables, func(other tableDependency) bool {
		return other.definition == added.definition && other.branchName == added.branchName
	}) {
		d.tables = append(d.tables, added)
	}
}

// AreCurrent reports whether the session's transaction would tell the planner the same. It takes and fixes the
// snapshots that planning would. After an error it returns false, and planning reports that error.
func (d *Dependencies) AreCurrent(ctx *sql.Context) bool {
	t := getTransaction(ctx)
	if d.temporaryNameCount != t.temporaryNameCount {
		return false
	}
	for _, expected := range d.catalogs {
		if opened, err := t.open(ctx, expected.branchName); err != nil || opened.GetCatalog() != expected.catalog {
			return false
		}
	}
	for _, expected := range d.tables {
		actual, err := t.inspectTable(ctx, expected.definition, expected.branchName)
		growth := (actual.rowCount + rowCountOffset) / (expected.rowCount + rowCountOffset)
		if err != nil || !slices.Equal(actual.broken, expected.broken) || max(growth, 1/growth) > maxRowCountFactor {
			return false
		}
	}
	return true
}

func (t *Transaction) inspectTable(ctx *sql.Context, definition *schema.Table, branchName string) (tableDependency, error) {
	opened, err := t.open(ctx, branchName)
	if err != nil {
		return tableDependency{}, err
	}
	t.hasUsedTable, opened.isUsedByWrite = true, opened.isUsedByWrite || t.Statement.IsWrite
	if err := t.checkReadable(TableIdentity{branchName, definition.ID}); err != nil {
		return tableDependency{}, err
	}
	view := opened.GetView()
	broken, err := findBrokenConstraints(view, definition)
	if written := t.findWritten(); written != nil && written.allowsDuplicates { // they open their conflicts at commit
		for _, index := range definition.Indexes {
			broken = append(broken, getUniqueConflict(index))
		}
	}
	if written := t.findWritten(); t.Statement.AllowsInvalidRows || t.Statement.InsertedTable == "" && written != nil && written.allowsInvalidRows {
		for _, column := range definition.Columns {
			named := t.Statement.InsertedColumns // an omitted column keeps its implicit default
			if column.IsStored && !column.AutoIncrement && (len(named) == 0 || named.FindColumn(sqlparser.NewColIdent(column.Name)) >= 0) {
				broken = append(broken, getNullConflicts(column)...)
			}
		}
	}
	return tableDependency{branchName, definition, broken, float64(opened.countRows(definition))}, err
}

// IsStoredTable reports whether candidate is a table of a store, rather than a system table or one of
// go-mysql-server's. Only those are covered by Dependencies.
func IsStoredTable(candidate sql.Table) bool {
	_, ok := sql.GetUnderlyingTable(candidate).(*table)
	return ok
}
