package binder

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/syntax"
)

// This file attaches each locking clause to the tables in the FROM clause of its own query. The library's builder drops the clause.

// lockingClause is bound as the last conjunct of the WHERE of its query.
type lockingClause struct {
	placeholder
	lock backend.ReadLock
	// aliases has the lowercase names after OF, and excludedAliases those of the derived tables that SKIP LOCKED leaves out.
	aliases, excludedAliases []string
}

func (*lockingClause) Type(*sql.Context) sql.Type { return types.Boolean }

func (c *lockingClause) WithChildren(*sql.Context, ...sql.Expression) (sql.Expression, error) {
	return c, nil
}

// hideLockingClauses adds a lockingClause to each query of statement that locks.
func hideLockingClauses(statement sqlparser.Statement) {
	var expressionNames []string
	typing.RewriteSyntax(statement, func(node any) any {
		if definition, isDefinition := node.(*sqlparser.CommonTableExpr); isDefinition {
			expressionNames = append(expressionNames, strings.ToLower(definition.As.String()))
		}
		return node
	})
	typing.RewriteSyntax(statement, func(node any) any {
		switch query := node.(type) {
		case *sqlparser.Select:
			hideLockingClause(query, query.Lock, expressionNames)
		case *sqlparser.SetOp:
			hideLockingClause(query, query.Lock, expressionNames)
		}
		return node
	})
}

func hideLockingClause(query sqlparser.SelectStatement, clause *sqlparser.Lock, expressionNames []string) {
	if clause == nil || clause.Type == "" {
		return
	}
	switch query := query.(type) {
	case *sqlparser.ParenSelect:
		hideLockingClause(query.Select, clause, expressionNames)
	case *sqlparser.SetOp: // MySQL gives the clause only to the last query, so no other may lose a row
		if hideLockingClause(query.Right, clause, expressionNames); !strings.HasSuffix(clause.Type, syntax.SkipLockedSuffix) {
			hideLockingClause(query.Left, clause, expressionNames)
		}
	case *sqlparser.Select:
		if len(query.From) == 0 {
			return
		}
		hidden := newLockingClause(clause, query.From, expressionNames)
		condition := typing.InjectCall(hidden.text, hidden.WithChildren)
		if query.Where != nil {
			condition = &sqlparser.AndExpr{Left: query.Where.Expr, Right: condition}
		}
		if query.Where = sqlparser.NewWhere(sqlparser.WhereStr, condition); query.Lock == clause && hasJoinByName(query.From) {
			query.Lock = omitJoinedTables(*clause, query.From)
		}
	}
}

func hasJoinByName(from sqlparser.TableExprs) bool {
	return slices.ContainsFunc(slices.Collect(syntax.ListJoinParts(from)), func(part sqlparser.TableExpr) bool {
		join, isJoin := part.(*sqlparser.JoinTableExpr)
		return isJoin && (join.Condition.Using != nil || strings.HasPrefix(join.Join, "natural"))
	})
}

// omitJoinedTables leaves after OF only the names that from lacks. The library's builder finds no table of a join with USING.
func omitJoinedTables(clause sqlparser.Lock, from sqlparser.TableExprs) *sqlparser.Lock {
	clause.Tables = slices.DeleteFunc(slices.Clone(clause.Tables), func(name sqlparser.TableName) bool {
		return slices.ContainsFunc(slices.Collect(syntax.ListTables(from)), func(table *sqlparser.AliasedTableExpr) bool {
			return strings.EqualFold(syntax.GetAlias(table), name.Name.String())
		})
	})
	return &clause
}

func newLockingClause(clause *sqlparser.Lock, from sqlparser.TableExprs, expressionNames []string) *lockingClause {
	created := &lockingClause{placeholder: placeholder{text: "locking clause"}, lock: backend.ReadLock{
		IsShared: !strings.HasPrefix(clause.Type, sqlparser.ForUpdateStr), IsNoWait: strings.HasSuffix(clause.Type, syntax.NoWaitSuffix),
		SkipsLocked: strings.HasSuffix(clause.Type, syntax.SkipLockedSuffix),
	}}
	if seconds, hasTimeout := syntax.GetLockTimeout(clause); hasTimeout {
		created.lock.TimeoutSeconds = &seconds
	}
	for _, alias := range clause.Tables {
		created.aliases = append(created.aliases, strings.ToLower(alias.Name.String()))
	}
	for table := range syntax.ListTables(from) {
		name, isNamed := table.Expr.(sqlparser.TableName)
		if created.lock.SkipsLocked && created.aliases == nil && (!isNamed || slices.Contains(expressionNames, strings.ToLower(name.Name.String()))) {
			created.excludedAliases = append(created.excludedAliases, strings.ToLower(syntax.GetAlias(table)))
		}
	}
	return created
}

var errUnlockableRows = backend.NewUnsupportedError("SKIP LOCKED on only derived tables, or on views that combine or limit rows,",
	"write the locking clause in the query that names the table")

// attachLockingClauses returns filter without its locking clauses, and with their locks on the tables below it.
func (b *statementBuilder) attachLockingClauses(filter *plan.Filter) sql.Node {
	var remaining sql.Expression
	last := filter.Expression
	if conjunction, isConjunction := last.(*expression.And); isConjunction {
		remaining, last = conjunction.LeftChild, conjunction.RightChild
	}
	clause, isClause := last.(*lockingClause)
	if !isClause {
		return filter
	}
	locker := tableLocker{statementBuilder: b, lockingClause: clause}
	input := locker.lockSources(filter.Child)
	if locker.hasUnlockedTable && !locker.hasLockedTable {
		b.recordError(errUnlockableRows)
	}
	if remaining == nil || typing.IsLiteral(remaining) && remaining.(*expression.Literal).Value() == true {
		return input
	}
	return b.attachLockingClauses(plan.NewFilter(b.ctx, remaining, input))
}

// tableLocker applies one clause.
type tableLocker struct {
	*statementBuilder
	*lockingClause
	// hasUnlockedTable is true if SKIP LOCKED cannot apply to a stored table of a source that the clause covers.
	hasLockedTable, hasUnlockedTable bool
}

// lockSources takes the FROM clause of the query.
func (l *tableLocker) lockSources(node sql.Node) sql.Node {
	source, isSource := node.(plan.TableIdNode)
	if !isSource {
		return l.mapNode(node, l.lockSources, keepExpression)
	}
	alias := strings.ToLower(source.Name())
	if l.aliases != nil && !slices.Contains(l.aliases, alias) {
		return node
	}
	return l.lockTables(node, slices.Contains(l.excludedAliases, alias))
}

// lockTables locks the stored tables below node. If isExcluded, omitting one of their rows could change a row of the result.
func (l *tableLocker) lockTables(node sql.Node, isExcluded bool) sql.Node {
	switch node := node.(type) {
	case *plan.ResolvedTable:
		locked := backend.WithReadLock(node.Table, l.lock)
		if locked == nil {
			return node
		} else if isExcluded && l.lock.SkipsLocked {
			l.hasUnlockedTable = true
			return node
		}
		l.hasLockedTable = true
		replaced := *node
		replaced.Table = locked
		return &replaced
	case *plan.JoinNode:
		isInnerSide := false
		return l.mapNode(node, func(child sql.Node) sql.Node {
			defer func() { isInnerSide = node.Op.IsLeftOuter() }()
			return l.lockTables(child, isExcluded || isInnerSide || node.Op == plan.JoinTypeFullOuter)
		}, keepExpression)
	case *plan.Project, *plan.Filter, *plan.Sort, *plan.TableAlias, *plan.SubqueryAlias:
	default:
		isExcluded = true
	}
	return l.mapNode(node, func(child sql.Node) sql.Node { return l.lockTables(child, isExcluded) }, keepExpression)
}

func keepExpression(kept sql.Expression) sql.Expression { return kept }
