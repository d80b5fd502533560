// Package backend presents a store and its branches to go-mysql-server as databases and tables.
//
// Invariants:
//   - go-mysql-server parses, plans and evaluates. Transactions, constraints, cascades and schema changes
//     are done here, so that they agree with what the store validates at commit.
//   - Table objects are immutable and shared by sessions. All session state is in a Transaction.
//   - The planner is told that a column is NOT NULL, or an index UNIQUE, only if that holds for every row
//     of the snapshot. A merge can leave rows for which it does not.
package backend

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"

	"meshdb/internal/history"
	"meshdb/internal/history/branch"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/sql/rowlock"
	"meshdb/internal/storage/autoincrement"
	"meshdb/internal/storage/store"
)

// branchSeparator separates a database's name from a branch's.
const branchSeparator = "@"

// Provider is the sql.DatabaseProvider of a node. It is safe for concurrent use.
type Provider struct {
	store    *store.Store
	branches *branch.Manager
	keys     *autoincrement.Generator
	rowIDs   rowIDGenerator
	tables   tableCache
	drops    dropSettings

	rowLocks       rowlock.Manager
	isScoped       bool
	scopeAuthority scope.Authority
	heldScope      atomic.Pointer[heldScope]

	tableLocks sync.Map // TableIdentity to *tableLock
	// unlockCount counts the releases of WRITE locks, and hiddenTables has a key for each table that is under one.
	unlockCount  atomic.Uint64
	hiddenTables sync.Map
}

var _ sql.CollatedDatabaseProvider = (*Provider)(nil)

// NewProvider returns the provider of a node's store and branches.
func NewProvider(node *store.Store, branches *branch.Manager, keys *autoincrement.Generator) *Provider {
	return &Provider{store: node, branches: branches, keys: keys, isScoped: node.GetOptions().IsScoped}
}

// SplitDatabaseName splits "main@NAME". branchName is empty for a database of the node.
func SplitDatabaseName(name string) (databaseName, branchName string) {
	databaseName, branchName, _ = strings.Cut(name, branchSeparator)
	return databaseName, strings.ToLower(branchName)
}

func joinDatabaseName(databaseName, branchName string) string {
	if branchName == "" {
		return databaseName
	} else if isTemporary(branchName) {
		return strings.TrimPrefix(databaseName, temporaryPrefix)
	}
	return databaseName + branchSeparator + branchName
}

// AcquireStore returns a branch's store, or the node's if branchName is empty. It is valid until release.
func (p *Provider) AcquireStore(branchName string) (_ *store.Store, release func(), _ error) {
	if branchName == "" {
		return p.store, func() {}, nil
	}
	handle, err := p.branches.Acquire(branchName)
	if err != nil {
		return nil, nil, err
	}
	return handle.GetStore(), handle.Release, nil
}

func findDatabase(ctx *sql.Context, name string) (*database, error) {
	databaseName, branchName := SplitDatabaseName(name)
	source, err := getTransaction(ctx).open(ctx, branchName)
	if errors.Is(err, history.ErrNotFound) {
		return nil, sql.ErrDatabaseNotFound.New(name)
	} else if err != nil {
		return nil, err
	}
	definition := source.GetCatalog().GetDatabase(databaseName)
	if definition == nil || strings.HasSuffix(name, branchSeparator) {
		return nil, sql.ErrDatabaseNotFound.New(name)
	}
	return &database{name: definition.Name, branchName: branchName}, nil
}

// Database implements sql.DatabaseProvider.
func (*Provider) Database(ctx *sql.Context, name string) (sql.Database, error) {
	found, err := findDatabase(ctx, name)
	if err != nil {
		return nil, err
	}
	return found, nil
}

// HasDatabase implements sql.DatabaseProvider.
func (*Provider) HasDatabase(ctx *sql.Context, name string) bool {
	_, err := findDatabase(ctx, name)
	return err == nil
}

// AllDatabases returns the node's databases and those of the session's current branch. Listing every
// branch would open them all, and put them in each dump. Its only callers describe the schema.
func (*Provider) AllDatabases(ctx *sql.Context) (databases []sql.Database) {
	branchNames := []string{""}
	if _, current := SplitDatabaseName(ctx.GetCurrentDatabase()); current != "" {
		branchNames = append(branchNames, current)
	}
	for _, branchName := range branchNames {
		source, err := getTransaction(ctx).open(ctx, branchName)
		if err != nil {
			continue // the branch was deleted
		}
		for _, definition := range source.GetCatalog().Databases {
			if listed := (&database{name: definition.Name, branchName: branchName, showsDeclarations: true}); ctx.Session.(ObjectSession).CanSeeDatabase(listed.Name()) {
				databases = append(databases, listed)
			}
		}
	}
	return databases
}

// CreateDatabase implements sql.MutableDatabaseProvider.
func (p *Provider) CreateDatabase(ctx *sql.Context, name string) error {
	return p.CreateCollatedDatabase(ctx, name, sql.Collation_Default)
}

// CreateCollatedDatabase implements sql.CollatedDatabaseProvider.
func (*Provider) CreateCollatedDatabase(ctx *sql.Context, name string, collation sql.CollationID) error {
	if strings.Contains(name, branchSeparator) {
		return NewUnsupportedError("a database name that contains @", "CALL mesh_branch(name) to create a branch")
	}
	return changeSchema(ctx, "", schema.CreateDatabase(name, formatCollation(collation)))
}

// DropDatabase implements sql.MutableDatabaseProvider.
func (*Provider) DropDatabase(ctx *sql.Context, name string) error {
	dropped, err := findDatabase(ctx, name)
	if err != nil {
		return err
	}
	if dropped.branchName != "" {
		return NewUnsupportedError("DROP DATABASE on a branch", "CALL mesh_branch_delete(name) to delete the branch")
	}
	return dropped.changeSchema(ctx, func(definition *schema.Database) (schema.Change, error) {
		return schema.DropDatabase(definition.ID), nil
	})
}

// formatCollation returns the name that the catalog stores, which is empty for the default.
func formatCollation(collation sql.CollationID) string {
	if collation == sql.Collation_Unspecified || collation == sql.Collation_Default {
		return ""
	}
	return collation.Name()
}

// GetTableCollation returns the collation of a new column of table that declares none.
func GetTableCollation(table *schema.Table) sql.CollationID { return parseCollation(table.Collation) }

func parseCollation(name string) sql.CollationID {
	if collation, err := sql.ParseCollation("", name, false); err == nil && collation != sql.Collation_Unspecified {
		return collation
	}
	return sql.Collation_Default
}
