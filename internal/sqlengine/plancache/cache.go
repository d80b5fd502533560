// Package plancache reuses one session's plans for statements that differ only in their constants.
//
// Invariants:
//   - A plan is made with a backend.Parameter for each constant that can differ, and a parameter has no value
//     until the plan runs. Every other constant is part of the plan's key.
//   - A compared parameter has its column's type. A constant that this type does not hold exactly is left to the
//     usual planning, which alone has rules for mixed types.
//   - A plan consists only of nodes and expressions that are known to keep nothing of an execution or a session,
//     apart from the tables of hash joins, which are emptied before each execution.
//   - A plan runs only under the database and the privileges of its key, and while its backend.Dependencies hold.
//     The owner calls Clear when a session variable changes.
//   - The cache reports no error of its own. What it cannot parse or plan is left to the caller.
package plancache

import (
	"math/bits"

	sqle "github.com/dolthub/go-mysql-server"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// maxEntryCount bounds each of a session's maps: about three statements for each of 80 tables.
	maxEntryCount = 256
	// maxStatementBytes bounds a statement's text, and its arguments. Longer ones are mostly bulk inserts.
	maxStatementBytes = 4 << 10
)

// Cache holds the templates and plans of one session. It is not safe for concurrent use.
type Cache struct {
	executor *sqle.Engine
	// shapes has, by the text between a statement's literals, the role of each literal.
	shapes    *simplelru.LRU[string, *entry[[]role]]
	templates *simplelru.LRU[templateKey, *entry[*Template]]
	plans     *simplelru.LRU[planKey, *entry[*reusablePlan]]
}

type templateKey struct {
	text       string // with placeholders
	isPrepared bool
}

type planKey struct {
	template     *Template
	arguments    string // see Statement.formatKey
	databaseName string
	grantVersion uint64
}

// entry is a cached value, or the number of times that it was missing.
type entry[Value any] struct {
	value     Value
	isSet     bool
	missCount uint
}

// getOrBuild calls build at the 2nd, 4th, 8th... request for a missing value. So a statement that never recurs
// costs nothing, and one that cannot be cached little.
func (e *entry[Value]) getOrBuild(build func() (Value, bool)) (_ Value, isSet bool) {
	if !e.isSet {
		if e.missCount++; e.missCount > 1 && bits.OnesCount(e.missCount) == 1 {
			e.value, e.isSet = build()
		}
	}
	return e.value, e.isSet
}

func getEntry[Key comparable, Value any](entries *simplelru.LRU[Key, *entry[Value]], key Key) *entry[Value] {
	found, ok := entries.Get(key)
	if !ok {
		found = &entry[Value]{}
		entries.Add(key, found)
	}
	return found
}

func newEntries[Key comparable, Value any]() *simplelru.LRU[Key, *entry[Value]] {
	entries, _ := simplelru.NewLRU[Key, *entry[Value]](maxEntryCount, nil) // fails only on a size below 1
	return entries
}

// New returns an empty cache for plans of executor.
func New(executor *sqle.Engine) *Cache {
	return &Cache{executor, newEntries[string, []role](), newEntries[templateKey, *Template](), newEntries[planKey, *reusablePlan]()}
}

// Clear forgets everything.
func (c *Cache) Clear() {
	c.shapes.Purge()
	c.templates.Purge()
	c.plans.Purge()
}

// Parameterize returns text as a template with its literals as arguments, or false if text has not recurred or has
// no template. parse must accept only a single statement.
func (c *Cache) Parameterize(text string, parse func(string) (sqlparser.Statement, error)) (Statement, bool) {
	scanned, ok := scanLiterals(text)
	if !ok {
		return Statement{}, false
	}
	roles, ok := getEntry(c.shapes, scanned.formatShape()).getOrBuild(func() ([]role, bool) {
		tree, err := parse(scanned.replaceLiterals(nil))
		return findRoles(tree, len(scanned.literals)), err == nil
	})
	if !ok {
		return Statement{}, false
	}
	parameterized, arguments := scanned.replaceLiterals(roles), scanned.listArguments(roles)
	template, ok := getEntry(c.templates, templateKey{parameterized, false}).getOrBuild(func() (*Template, bool) {
		tree, err := parse(parameterized)
		template := newTemplate(parameterized, tree, len(arguments))
		// This parse, and not the scan, shows that each argument is a whole operand.
		return template, err == nil && !template.hasFixedArgument()
	})
	return Statement{template, arguments}, ok
}

// Prepare returns the template of a prepared statement, which is shared with earlier ones of the same text, or nil.
func (c *Cache) Prepare(text string, tree sqlparser.Statement, argumentCount int) *Template {
	if len(text) > maxStatementBytes || !hasCacheableVerb(text) {
		return nil
	}
	found := getEntry(c.templates, templateKey{text, true})
	if !found.isSet {
		found.value, found.isSet = newTemplate(text, tree, argumentCount), true
	}
	return found.value
}

// FindPlan returns a plan that holds the arguments of statement until the next call, or nil. grantVersion must
// change whenever the account's privileges do.
func (c *Cache) FindPlan(ctx *sql.Context, statement Statement, grantVersion uint64) (sql.Node, *sql.QueryFlags) {
	if statement.Template == nil {
		return nil, nil
	}
	cached := getEntry(c.plans, planKey{statement.Template, statement.formatKey(), ctx.GetCurrentDatabase(), grantVersion})
	if cached.isSet && !cached.value.dependencies.AreCurrent(ctx) {
		*cached = entry[*reusablePlan]{}
	}
	found, ok := cached.getOrBuild(func() (*reusablePlan, bool) { return makePlan(ctx, c.executor, statement) })
	if !ok || !found.setArguments(ctx, statement) {
		return nil, nil
	}
	for _, lookup := range found.hashLookups {
		lookup.Dispose(ctx)
	}
	return found.root, found.flags
}
