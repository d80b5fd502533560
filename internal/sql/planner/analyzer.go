// Package planner configures go-mysql-server's analyzer: a cost model for the backend's tables (coster.go), rules that
// correct the library's wrong plans, and rules that let more statements use an index. NewAnalyzer gives their order.
//
// Invariants:
//   - Every plan of a query returns the same rows, whatever its costs and hints.
//   - The operands of a comparison have one type before any index is chosen (operands.go).
//   - A cached plan holds only the nodes and expressions that IsReusable lists (reuse.go).
package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/memory"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/sql/binder"
)

// ruleID is outside the range of go-mysql-server's own rules, which it selects by ID.
const ruleID analyzer.RuleId = 10_000

// Simple writes bypass an analyzer's own batches, and run only these global ones.
func init() {
	sql.DefaultMySQLParser = binder.Parse // for stored statements that are parsed without an analyzer
	analyzer.AlwaysBeforeDefault = append(analyzer.AlwaysBeforeDefault, newRules(binder.BuildBlocks, resolveInsertedColumns, rebindWrite, simplifySimpleWrite)...)
	analyzer.AlwaysBeforeDefault = append(analyzer.AlwaysBeforeDefault, newRules(alignOperands, omitGeneratedAssignments, analyzeUpsertSubqueries)...)
	triggerIndex := findRule(analyzer.OnceAfterAll, "applyTriggers") // the session fires them
	analyzer.OnceAfterAll = slices.Delete(analyzer.OnceAfterAll, triggerIndex, triggerIndex+1)
	assignIndexes := &analyzer.OnceAfterAll[findRule(analyzer.OnceAfterAll, "assignExecIndexes")].Apply
	*assignIndexes = isolateSubqueries(*assignIndexes)
	analyzer.OnceAfterAll = slices.Concat(
		newRules(extendToSimpleWrite(removeRemainingSorts(getDefaultRule("replaceIdxSort").Apply)), indexComputedKeys, deleteRowsOnce),
		analyzer.OnceAfterAll,
		newRules(convertInsertedValues, parseJSONExactly, checkAssignmentRanges, keepLastInsertID, correctUpsert, materializeRandomTables))
}

// NewAnalyzer returns the analyzer for the databases of provider.
func NewAnalyzer(provider sql.DatabaseProvider) *analyzer.Analyzer {
	created := analyzer.NewBuilder(provider).AddOverrides(sql.EngineOverrides{
		Builder:                         sql.BuilderOverrides{Parser: binder.Parse},
		CostedIndexScanExpressionFilter: longConditionFilter{},
	}).Build()
	created.Coster = new(coster)
	created.Catalog.InfoSchema = unsharedDatabase{created.Catalog.InfoSchema}
	created.Catalog.StatsProvider = noStatistics{memory.NewStatsProv()}
	for _, batch := range created.Batches {
		switch batch.Desc {
		case "once-before":
			batch.Rules = slices.Concat(newRules(binder.BuildBlocks, allowRenameUnderCheck), batch.Rules)
			removeRule(batch, "applyDefaultSelectLimit") // the session applies sql_select_limit
			removeRule(batch, "validateGroupBy")
			removeRule(batch, "validateOffsetAndLimit") // it panics on NULL; see normalizeLimitValues
			wrapRule(batch, "resolveCreateSelect", widenCreatedColumns)
			wrapRule(batch, "replaceCountStar", protectCounts)
			wrapRule(batch, "simplifyFilters", protectConditions)
		case "validation":
			wrapRule(batch, "validateOperands", allowWidenedRows)
		case "default-rules":
			batch.Rules = slices.Concat(newRules(
				extendToInSubqueries(removeListOrders), restrictDerivedTables, probeSubqueries,
				extendToInSubqueries(rewriteNullableNotIn), extendToInSubqueries(preventUnnesting),
			), batch.Rules)
			// It moves a condition out of NOT EXISTS without seeing that an outer join can make it NULL.
			removeRule(batch, "hoistOutOfScopeFilters")
			removeRule(batch, "replaceSubqueries") // it drops the IDs of columns, which are then confused by name
			wrapRule(batch, "pushdownSubqueryAliasFilters", protectRandomConditions)
			wrapRule(batch, "pushdownSubqueryAliasFilters", protectLateralJoins)
			wrapRule(batch, "pushdownSubqueryAliasFilters", restoreCollations)
			wrapRule(batch, "unnestInSubqueries", extendToDelete)
			replaceRule(batch, "replaceCrossJoins", convertCrossJoins)
			insertRuleBefore(batch, "unnestInSubqueries", unnestInsertSource)
		case "once-after":
			// The first rule moves the conditions of EXISTS subqueries into this query.
			batch.Rules = slices.Concat(batch.Rules[:1], newRules(removeInnerAliases, widenSubqueryTests), batch.Rules[1:])
			insertRuleBefore(batch, "optimizeJoins", skipUnusedColumns)
			insertRuleBefore(batch, "pushFilters", reduceOuterJoins)
			insertRuleBefore(batch, "pushFilters", shortenConjunctions)
			wrapRule(batch, "pushFilters", protectLateralJoins)
			wrapRule(batch, "pushFilters", restoreCollations)
			wrapRule(batch, "optimizeJoins", keepJoinConditions)
			wrapRule(batch, "optimizeJoins", keepAliases)
			wrapRule(batch, "optimizeJoins", hideOuterConditions)
			wrapRule(batch, "optimizeJoins", protectJoins)
			wrapRule(batch, "optimizeJoins", planForLimit)
			replaceRule(batch, "applyIndexesFromOuterScope", indexCorrelatedKeys)
			replaceRule(batch, "modifyUpdateExprsForJoin", assignUpdateTargets)
			replaceRule(batch, "replaceAgg", readKeyExtrema)
			wrapRule(batch, "replaceIdxSort", protectSorts)
			wrapRule(batch, "replaceIdxSort", removeRemainingSorts)
			wrapRule(batch, "replaceIdxSort", allowTableScans)
			wrapRule(batch, "insertTopNNodes", protectFoundRows)
			batch.Rules = append(batch.Rules, newRules(narrowSystemScans, skipDuplicateRows)...)
		}
	}
	addLimits(created)
	return created
}

func newRules(functions ...analyzer.RuleFunc) (rules []analyzer.Rule) {
	for _, apply := range functions {
		rules = append(rules, analyzer.Rule{Id: ruleID, Apply: apply})
	}
	return rules
}

func insertRuleBefore(batch *analyzer.Batch, name string, apply analyzer.RuleFunc) {
	batch.Rules = slices.Insert(batch.Rules, findRule(batch.Rules, name), newRules(apply)...)
}

func wrapRule(batch *analyzer.Batch, name string, wrap func(analyzer.RuleFunc) analyzer.RuleFunc) {
	batch.Rules = slices.Clone(batch.Rules) // every analyzer shares the original
	rule := &batch.Rules[findRule(batch.Rules, name)]
	rule.Apply = wrap(rule.Apply)
}

func replaceRule(batch *analyzer.Batch, name string, apply analyzer.RuleFunc) {
	wrapRule(batch, name, func(analyzer.RuleFunc) analyzer.RuleFunc { return apply })
}

func removeRule(batch *analyzer.Batch, name string) {
	index := findRule(batch.Rules, name)
	batch.Rules = slices.Concat(batch.Rules[:index], batch.Rules[index+1:])
}

func findRule(rules []analyzer.Rule, name string) (index int) {
	return slices.IndexFunc(rules, func(rule analyzer.Rule) bool { return rule.Id.String() == name })
}

func getDefaultRule(name string) analyzer.Rule {
	rules := slices.Concat(analyzer.OnceBeforeDefault, analyzer.DefaultRules, analyzer.OnceAfterDefault)
	return rules[findRule(rules, name)]
}

// noStatistics ignores ANALYZE TABLE, whose figures would go stale while the store's counts are exact.
type noStatistics struct{ sql.StatsProvider }

func (noStatistics) AnalyzeTable(*sql.Context, sql.Table, string) error { return nil }
func (noStatistics) SetStats(*sql.Context, sql.Statistic) error         { return nil }

// allowRenameUnderCheck lifts the refusal to rename a column that a CHECK uses: the catalog follows it by ID.
func allowRenameUnderCheck(
	_ *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	if rename, ok := root.(*plan.RenameColumn); ok {
		return rename.WithChecks(nil), transform.NewTree, nil
	}
	return root, transform.SameTree, nil
}
