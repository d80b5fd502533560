package engine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/syntax"
)

// withRowLocks returns properties with the row locks that tree takes.
func withRowLocks(properties backend.Statement, tree sqlparser.SQLNode) backend.Statement {
	properties.WaitPolicy = cmp.Or(properties.WaitPolicy, backend.WaitForRowLocks)
	var searched sqlparser.TableExprs
	switch tree := tree.(type) {
	case *sqlparser.Update:
		searched = tree.TableExprs
	case *sqlparser.Delete:
		searched = tree.TableExprs
	}
	if len(searched) == 1 {
		properties.SearchedTable, _ = getTableNames(searched[0])
	}
	var clauses []*sqlparser.Lock
	clauses, properties.HasSubquery = listLockingClauses(tree)
	properties.LocksRows = len(clauses) > 0
	lock, locksAllTables := backend.ReadLock{IsShared: len(clauses) > 0}, false
	for _, clause := range clauses {
		lock.IsShared = lock.IsShared && !strings.HasPrefix(clause.Type, sqlparser.ForUpdateStr)
		lock.IsNoWait = lock.IsNoWait || strings.HasSuffix(clause.Type, syntax.NoWaitSuffix)
		lock.SkipsLocked = lock.SkipsLocked || strings.HasSuffix(clause.Type, syntax.SkipLockedSuffix)
		if seconds, hasTimeout := syntax.GetLockTimeout(clause); hasTimeout {
			lock.TimeoutSeconds = new(seconds)
		}
		locksAllTables = locksAllTables || len(clause.Tables) == 0
		for _, alias := range clause.Tables {
			lock.TableNames = append(lock.TableNames, resolveAlias(tree, alias.Name.String())...)
		}
	}
	if locksAllTables {
		lock.TableNames = nil
	}
	properties.ReadLock = lock
	return properties
}

// getTableNames returns empty names unless node names a table.
func getTableNames(node sqlparser.SQLNode) (name, alias string) {
	if aliased, isAliased := node.(*sqlparser.AliasedTableExpr); isAliased && aliased != nil {
		if table, isTable := aliased.Expr.(sqlparser.TableName); isTable {
			return table.Name.String(), cmp.Or(aliased.As.String(), table.Name.String())
		}
	}
	return "", ""
}

func resolveAlias(tree sqlparser.SQLNode, expectedAlias string) (tableNames []string) {
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		if name, alias := getTableNames(node); strings.EqualFold(alias, expectedAlias) {
			tableNames = append(tableNames, name)
		}
		return true, nil
	}, tree)
	return tableNames
}

// listLockingClauses also searches the clauses that the binder has moved to DistinctOn.
func listLockingClauses(tree sqlparser.SQLNode) (clauses []*sqlparser.Lock, hasQuery bool) {
	addClause := func(clause *sqlparser.Lock) {
		if hasQuery = true; clause != nil && clause.Type != "" {
			clauses = append(clauses, clause)
		}
	}
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		if query, _ := node.(*sqlparser.Select); query != nil {
			if addClause(query.Lock); len(query.QueryOpts.DistinctOn) > 0 {
				moved, _ := listLockingClauses(query.QueryOpts.DistinctOn)
				clauses = append(clauses, moved...)
			}
		} else if operation, _ := node.(*sqlparser.SetOp); operation != nil {
			addClause(operation.Lock)
		}
		return true, nil
	}, tree)
	return clauses, hasQuery
}

// getQueryProperties returns the properties of a statement that writes nothing. It refuses FOR UPDATE in a transaction that cannot write.
func (s *Session) getQueryProperties(ctx *sql.Context, tree sqlparser.SQLNode) (backend.Statement, error) {
	if query, isSelect := tree.(*sqlparser.Select); isSelect && len(query.From) == 0 && query.Where == nil && query.With == nil {
		tree = query.SelectExprs // its own clause locks no table
	}
	clauses, _ := listLockingClauses(tree)
	switch {
	case len(clauses) > 0 && !s.isReadOnly(ctx):
		return withRowLocks(backend.Statement{IsQuery: true}, tree), nil
	case !slices.ContainsFunc(clauses, func(clause *sqlparser.Lock) bool { return strings.HasPrefix(clause.Type, sqlparser.ForUpdateStr) }):
		return backend.Statement{IsQuery: true, IsReadOnly: true}, nil
	case s.explicit.isReadLock:
		return backend.Statement{}, mysql.NewSQLError(mysql.ERTableNotLockedForWrite, "", "FOR UPDATE needs a WRITE lock, and LOCK TABLES has taken only READ locks")
	default:
		return backend.Statement{}, sql.ErrReadOnlyTransaction.New()
	}
}
