package syntax

import (
	"cmp"
	"reflect"
	"strings"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

const (
	// maxDepth bounds the levels of a syntax tree. It is SQLite's limit.
	maxDepth = 1000
	// maxJoinedTableCount is MySQL's limit. go-mysql-server keeps a join's tables in a set of 64 bits.
	maxJoinedTableCount = 61
	// maxExpansionCount bounds the copies of common table expressions in a plan, which can double with each one.
	maxExpansionCount = 10_000
)

const errorStackOverrun = 1436

var errTooDeep = mysql.NewSQLError(errorStackOverrun, "", "the statement exceeds the limit of %d nested operators, functions and queries", maxDepth)

// CheckJoinedTableCount refuses a join of more than maxJoinedTableCount tables.
func CheckJoinedTableCount(tableCount int) error {
	if tableCount > maxJoinedTableCount {
		return mysql.NewSQLError(mysql.ERTooManyTables, "", "a join of %d tables exceeds the limit of %d", tableCount, maxJoinedTableCount)
	}
	return nil
}

// checkTree balances the long chains of tree, and refuses it if it is still too large. It uses reflection
// because sqlparser.Walk skips many clauses.
func checkTree(tree sqlparser.Statement) error {
	return (&treeChecker{expansionCounts: map[string]int{}, copyCount: 1, useCounts: map[any]int{}}).checkValue(reflect.ValueOf(tree), 0)
}

type treeChecker struct {
	// expansionCounts holds, for each common table expression, how many a reference to it expands to.
	expansionCounts     map[string]int
	totalExpansionCount int
	// copyCount is the number of copies of the current node in the plan. useCounts has the factor of each repeated operand.
	copyCount int
	useCounts map[any]int
}

func (c *treeChecker) checkValue(node reflect.Value, depth int) (err error) {
	switch node.Kind() {
	case reflect.Interface:
		if depth >= maxDepth {
			return errTooDeep
		}
		return c.checkValue(node.Elem(), depth+1)
	case reflect.Pointer:
		if !node.IsNil() && node.CanInterface() {
			return c.checkNode(node, depth)
		}
	case reflect.Struct:
		for index := 0; err == nil && index < node.NumField(); index++ {
			err = c.checkValue(node.Field(index), depth)
		}
	case reflect.Slice:
		for index := 0; err == nil && index < node.Len(); index++ {
			err = c.checkValue(node.Index(index), depth)
		}
	}
	return err
}

func (c *treeChecker) checkNode(pointer reflect.Value, depth int) (err error) {
	switch node := pointer.Interface().(type) {
	case *sqlparser.SQLVal, *sqlparser.ColName, *sqlparser.With: // checkDefinitions has visited a With
		return nil
	case *sqlparser.Select:
		err = CheckJoinedTableCount(len(node.From))
	case *sqlparser.AliasedTableExpr:
		err = c.countExpansions(node)
	default:
		balanceChain(node)
	}
	if err = cmp.Or(err, c.checkDefinitions(pointer.Elem(), depth)); err != nil {
		return err
	}
	if useCount := c.useCounts[pointer.Interface()]; useCount > 0 {
		c.copyCount *= useCount
		defer func() { c.copyCount /= useCount }()
	}
	if err = c.countCopies(pointer.Interface()); err != nil {
		return err
	}
	return c.checkValue(pointer.Elem(), depth)
}

// checkDefinitions visits the WITH clause of node, if it has one, which must precede the references to it.
func (c *treeChecker) checkDefinitions(node reflect.Value, depth int) error {
	for index := 0; node.Kind() == reflect.Struct && index < node.NumField(); index++ {
		field := node.Field(index)
		if field.Type() != reflect.TypeFor[*sqlparser.With]() || field.IsNil() {
			continue
		}
		for _, definition := range field.Interface().(*sqlparser.With).Ctes {
			countBefore := c.totalExpansionCount
			if err := c.checkValue(reflect.ValueOf(definition), depth); err != nil {
				return err
			}
			c.expansionCounts[strings.ToLower(definition.As.String())] = 1 + c.totalExpansionCount - countBefore
		}
	}
	return nil
}

func (c *treeChecker) countExpansions(table *sqlparser.AliasedTableExpr) error {
	if name, isName := table.Expr.(sqlparser.TableName); isName {
		c.totalExpansionCount += c.expansionCounts[strings.ToLower(name.Name.String())]
	}
	if c.totalExpansionCount > maxExpansionCount {
		return mysql.NewSQLError(mysql.ERTooManyTables, "",
			"the statement exceeds the limit of %d direct and indirect references to common table expressions", maxExpansionCount)
	}
	return nil
}
