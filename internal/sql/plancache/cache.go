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
	sqle "github.com/dolthub/go-mysql-server"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/planner"
)

// maxStatementBytes bounds a statement's text, and its arguments. Longer ones are mostly bulk inserts.
const maxStatementBytes = 4 << 10

// Cache holds the templates and plans of one session. It is not safe for concurrent use.
type Cache struct {
	executor *sqle.Engine
	// shapes has, by the text between a statement's literals, the role of each literal.
	shapes    *entries[string, []role]
	templates *entries[templateKey, *Template]
	plans     *entries[planKey, *reusablePlan]
}

type templateKey struct {
	text       string // with placeholders
	isPrepared bool
}

type planKey struct {
	template     *Template
	stage        planner.Stage
	arguments    string // see Statement.formatKey
	databaseName string
	grantVersion uint64
}

// New returns an empty cache for plans of executor.
func New(executor *sqle.Engine) *Cache {
	return &Cache{executor, newEntries[string, []role](), newEntries[templateKey, *Template](), newEntries[planKey, *reusablePlan]()}
}

// Clear forgets everything.
func (c *Cache) Clear() {
	c.shapes.byKey.Purge()
	c.templates.byKey.Purge()
	c.plans.byKey.Purge()
}

// Parameterize returns text as a template with its literals as arguments, or false if text has not recurred or has
// no template. parse must accept only a single statement.
func (c *Cache) Parameterize(text string, parse func(string) (sqlparser.Statement, error)) (Statement, bool) {
	scanned, ok := scanLiterals(text)
	if !ok {
		return Statement{}, false
	}
	roles, ok := c.shapes.getEntry(scanned.formatShape(), len(text)).getOrBuild(func() ([]role, bool) {
		tree, err := parse(scanned.replaceLiterals(nil))
		return findRoles(tree, len(scanned.literals)), err == nil
	})
	if !ok {
		return Statement{}, false
	}
	parameterized, arguments := scanned.replaceLiterals(roles), scanned.listArguments(roles)
	template, ok := c.templates.getEntry(templateKey{parameterized, false}, len(parameterized)).getOrBuild(func() (*Template, bool) {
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
	found := c.templates.getEntry(templateKey{text, true}, len(text))
	if !found.isSet {
		found.value, found.isSet = newTemplate(text, tree, argumentCount), true
	}
	return found.value
}

// FindPlan returns a plan that holds the arguments of statement until the next call, or nil. grantVersion must
// change whenever the account's privileges do.
func (c *Cache) FindPlan(ctx *sql.Context, statement Statement, grantVersion uint64) *Executable {
	if statement.Template == nil {
		return nil
	}
	key := planKey{statement.Template, planner.StageAnalyzed, statement.formatKey(), ctx.GetCurrentDatabase(), grantVersion}
	found, ok := c.getCurrentEntry(ctx, key).getOrBuild(func() (*reusablePlan, bool) { return makePlan(ctx, c.executor, statement) })
	if !ok || !found.setArguments(ctx, statement) {
		return nil
	}
	for _, lookup := range found.hashLookups {
		lookup.Dispose(ctx)
	}
	return found.executable
}

// FindBoundPlan returns what bind would: the plan of template without arguments, which serves only to describe its
// result. template can be nil.
func (c *Cache) FindBoundPlan(ctx *sql.Context, template *Template, grantVersion uint64, bind func() (sql.Node, error)) (sql.Node, error) {
	if template == nil {
		return bind()
	}
	key := planKey{template, planner.StageBound, "", ctx.GetCurrentDatabase(), grantVersion}
	found, ok := c.getCurrentEntry(ctx, key).getOrBuild(func() (*reusablePlan, bool) {
		var err error
		bound := &reusablePlan{}
		bound.dependencies = backend.RecordDependencies(ctx, func() { bound.root, err = bind() })
		return bound, err == nil && planner.IsReusable(ctx, bound.root, planner.StageBound)
	})
	if !ok {
		return bind()
	}
	return found.root, nil
}

func (c *Cache) getCurrentEntry(ctx *sql.Context, key planKey) *entry[*reusablePlan] {
	cached := c.plans.getEntry(key, len(key.template.text)+len(key.arguments))
	if cached.isSet && !cached.value.dependencies.AreCurrent(ctx) {
		cached.discardValue()
	}
	return cached
}
