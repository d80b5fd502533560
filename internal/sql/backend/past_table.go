package backend

import (
	"crypto/rand"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/past"
	"meshdb/internal/storage/store"
)

// PastTable is a table in an earlier state of a store. It pins no snapshot: each scan computes that state from the latest one.
type PastTable struct {
	Definition *schema.Table
	BranchName string
	Store      *store.Store
	Ordinal    uint64
}

// AddPastTable makes added readable in every database, without any privilege, under a name that no client can guess.
func AddPastTable(ctx *sql.Context, added *PastTable) (name string, remove func()) {
	t, name := getTransaction(ctx), "as_of_"+strings.ToLower(rand.Text())
	if t.pastTables == nil {
		t.pastTables = map[string]*PastTable{}
	}
	t.pastTables[name] = added
	return name, func() { delete(t.pastTables, name) }
}

// OpenStore returns the store of a branch, or of the node if branchName is empty. It stays open until the transaction ends.
func OpenStore(ctx *sql.Context, branchName string) (*store.Store, error) {
	opened, err := getTransaction(ctx).open(ctx, branchName)
	if err != nil {
		return nil, err
	}
	return opened.GetView().Store, nil
}

// FindPastDefinition returns the table with a name that AddPastTable returned, or nil.
func FindPastDefinition(ctx *sql.Context, name string) *schema.Table {
	if found := getTransaction(ctx).pastTables[name]; found != nil {
		return found.Definition
	}
	return nil
}

var errPastTableWrite = mysql.NewSQLError(mysql.ERNonUpdateableTable, "", "a table with AS OF cannot be changed; join the present table, and change that")

// newPastTable declares no UNIQUE or NOT NULL outside the primary key, because the conflicts of an earlier state are not known.
func newPastTable(ctx *sql.Context, source *PastTable) (*table, error) {
	definition := source.Definition
	var broken []merge.Conflict
	for _, index := range definition.Indexes {
		broken = append(broken, getUniqueConflict(index))
	}
	for position, column := range definition.Columns {
		if !slices.Contains(definition.Primary.Positions, position) {
			broken = append(broken, getNullConflicts(column)...)
		}
	}
	zoneOffset, err := getTableZoneOffset(ctx, definition)
	created := newTable(definition, source.BranchName, false, zoneOffset, broken)
	if getTransaction(ctx).Statement.DefinesColumns {
		created = newTemplateTable(definition, source.BranchName, broken)
	}
	opened, openErr := OpenStore(ctx, source.BranchName)
	if openErr != nil {
		return nil, openErr
	}
	view := opened.AcquireView()
	defer view.Release()
	created.past, created.indexes = source, slices.DeleteFunc(created.indexes, func(index sql.Index) bool {
		return !past.HasIndex(view, definition, index.(*Index).definition)
	})
	return created, err
}

func (p *PastTable) newIterator(ctx *sql.Context, owner *source, index *schema.Index, positions []int) (rowIterator, error) {
	if owner.GetView().Store != p.Store { // the branch was replaced
		return nil, store.ErrSerialization
	}
	view := p.Store.AcquireView()
	defer view.Release()
	state, err := past.NewState(view, p.Ordinal)
	if err != nil {
		return nil, err
	} else if !past.HasIndex(view, p.Definition, index) { // it was dropped after the statement was planned
		return nil, store.ErrSerialization
	}
	return state.NewIterator(ctx, p.Definition, index, positions)
}
