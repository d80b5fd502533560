// Package planner configures go-mysql-server's analyzer: a cost model for the backend's tables (coster.go), rules that
// correct the library's wrong plans, and rules that let more statements use an index. NewAnalyzer gives their order.
//
// Invariants:
//   - Every plan of a query returns the same rows, whatever its costs and hints.
//   - The operands of a comparison have one type before any index is chosen (operands.go).
//   - A cached plan holds only the nodes and expressions that IsReusable lists (reuse.go).
package planner

import (
	"github.com/dolthub/go-mysql-server/memory"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/model/hooks"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/binder"
)

// Simple writes bypass an analyzer's own batches, and run only the global ones.
func init() {
	hooks.SetDefaultParser(binder.Parse)
	first, last := hooks.GetGlobalBatches()
	first.AppendRules(binder.BuildBlocks, resolveInsertedColumns, rebindWrite, backend.MarkSearches, simplifySimpleWrite, alignOperands, unguardLeakproofConditions,
		omitGeneratedAssignments, analyzeUpsertSubqueries)
	last.RemoveRule("applyTriggers") // the session fires them
	last.WrapRule("assignExecIndexes", isolateSubqueries)
	last.PrependRules(extendToSimpleWrite(removeRemainingSorts(hooks.GetOriginalRule("replaceIdxSort").Apply)), indexComputedKeys, deleteRowsOnce)
	last.AppendRules(convertInsertedValues, parseJSONExactly, checkAssignmentRanges, keepLastInsertID, correctUpsert, materializeRandomTables)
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
	batches := hooks.GetBatches(created)
	editOnceBefore(batches.OnceBefore)
	editDefaultRules(batches.Default)
	editOnceAfter(batches.OnceAfter)
	batches.Validation.WrapRule("validateOperands", allowWidenedRows)
	hooks.WrapRules(created, allowMissingParents, "applyForeignKeys")
	addLimits(created)
	return created
}

func editOnceBefore(batch hooks.Batch) {
	batch.PrependRules(binder.BuildBlocks, backend.MarkSearches, allowRenameUnderCheck)
	batch.RemoveRule("applyDefaultSelectLimit") // the session applies sql_select_limit
	batch.RemoveRule("validateGroupBy")
	batch.RemoveRule("validateOffsetAndLimit") // it panics on NULL; see normalizeLimitValues
	batch.WrapRule("resolveCreateSelect", widenCreatedColumns)
	batch.WrapRule("replaceCountStar", protectCounts)
	batch.WrapRule("simplifyFilters", protectConditions)
}

func editDefaultRules(batch hooks.Batch) {
	batch.PrependRules(extendToInSubqueries(removeListOrders), restrictDerivedTables, probeSubqueries,
		extendToInSubqueries(rewriteNullableNotIn), extendToInSubqueries(preventUnnesting))
	// It moves a condition out of NOT EXISTS without seeing that an outer join can make it NULL.
	batch.RemoveRule("hoistOutOfScopeFilters")
	batch.RemoveRule("replaceSubqueries") // it drops the IDs of columns, which are then confused by name
	batch.WrapRule("pushdownSubqueryAliasFilters", pushOnlyLeakproof, protectLateralJoins, restoreCollations)
	batch.WrapRule("unnestInSubqueries", extendToDelete)
	batch.ReplaceRule("replaceCrossJoins", convertCrossJoins)
	batch.InsertRulesBefore("unnestInSubqueries", unnestInsertSource)
}

func editOnceAfter(batch hooks.Batch) {
	batch.InsertRulesAfter("unnestExistsSubqueries", removeInnerAliases, widenSubqueryTests)
	batch.InsertRulesBefore("optimizeJoins", skipUnusedColumns)
	batch.InsertRulesBefore("pushFilters", reduceOuterJoins, filterJoinedViews, shortenConjunctions)
	batch.WrapRule("pushFilters", protectLateralJoins, restoreCollations)
	batch.WrapRule("optimizeJoins", keepJoinConditions, keepAliases, hideOuterConditions, protectJoins, planForLimit)
	batch.ReplaceRule("applyIndexesFromOuterScope", indexCorrelatedKeys)
	batch.ReplaceRule("modifyUpdateExprsForJoin", assignUpdateTargets)
	batch.ReplaceRule("replaceAgg", readKeyExtrema)
	batch.WrapRule("replaceIdxSort", protectSorts, removeRemainingSorts, allowTableScans)
	batch.WrapRule("insertTopNNodes", protectFoundRows)
	batch.AppendRules(narrowSystemScans, skipDuplicateRows)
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
