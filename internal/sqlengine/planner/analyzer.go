// Package planner configures go-mysql-server's analyzer: a cost model for the backend's tables, and rules
// that keep every plan of a query returning the same rows.
package planner

import (
	"slices"

	"github.com/dolthub/go-mysql-server/memory"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/typing"
)

// ruleID is outside the range of go-mysql-server's own rules, which it selects by ID.
const ruleID analyzer.RuleId = 10_000

// Simple writes bypass an analyzer's own batches, and run only this global one.
func init() {
	analyzer.AlwaysBeforeDefault = append(analyzer.AlwaysBeforeDefault, analyzer.Rule{Id: ruleID, Apply: simplifySimpleWrite},
		analyzer.Rule{Id: ruleID, Apply: alignOperands})
	analyzer.OnceAfterAll = append(analyzer.OnceAfterAll, analyzer.Rule{Id: ruleID, Apply: checkAssignmentRanges},
		analyzer.Rule{Id: ruleID, Apply: convertInsertedValues}, analyzer.Rule{Id: ruleID, Apply: parseJSONExactly})
	analyzer.OnceAfterAll = slices.Insert(analyzer.OnceAfterAll, 0, analyzer.Rule{Id: ruleID, Apply: indexComputedKeys},
		analyzer.Rule{Id: ruleID, Apply: deleteRowsOnce})
	analyzer.OnceAfterAll = slices.Insert(analyzer.OnceAfterAll, 0, analyzer.Rule{
		Id: ruleID, Apply: extendToSimpleWrite(removeRemainingSorts(getDefaultRule("replaceIdxSort").Apply)),
	})
}

// NewAnalyzer returns the analyzer for the databases of provider.
func NewAnalyzer(provider sql.DatabaseProvider) *analyzer.Analyzer {
	created := analyzer.NewBuilder(provider).AddOverrides(sql.EngineOverrides{
		Builder:                         sql.BuilderOverrides{Parser: typing.NewParser()},
		CostedIndexScanExpressionFilter: triggerConditionFilter{},
	}).Build()
	created.Coster = new(coster)
	created.Catalog.StatsProvider = noStatistics{memory.NewStatsProv()}
	for _, batch := range created.Batches {
		switch batch.Desc {
		case "once-before":
			batch.Rules = slices.Concat([]analyzer.Rule{{Id: ruleID, Apply: allowRenameUnderCheck}}, batch.Rules)
			removeRule(batch, "applyDefaultSelectLimit") // the session applies sql_select_limit
			wrapRule(batch, "validateGroupBy", allowRowIndependent)
			wrapRule(batch, "simplifyFilters", protectConditions)
		case "validation":
			wrapRule(batch, "validateOperands", allowWidenedRows)
		case "default-rules":
			batch.Rules = slices.Concat([]analyzer.Rule{
				{Id: ruleID, Apply: restrictDerivedTables},
				{Id: ruleID, Apply: probeSubqueries},
				{Id: ruleID, Apply: extendToInSubqueries(protectNotIn)},
				{Id: ruleID, Apply: extendToInSubqueries(keepSubqueries)},
			}, batch.Rules)
			// It moves a condition out of NOT EXISTS without seeing that an outer join can make it NULL.
			removeRule(batch, "hoistOutOfScopeFilters")
			wrapRule(batch, "unnestInSubqueries", extendToDelete)
			batch.Rules = slices.Insert(batch.Rules, findRule(batch.Rules, "unnestInSubqueries"),
				analyzer.Rule{Id: ruleID, Apply: unnestInsertSource})
		case "once-after":
			// The first rule moves the conditions of EXISTS subqueries into this query.
			batch.Rules = slices.Concat(batch.Rules[:1], []analyzer.Rule{{Id: ruleID, Apply: widenSubqueryTests}}, batch.Rules[1:])
			batch.Rules = slices.Insert(batch.Rules, findRule(batch.Rules, "optimizeJoins"), analyzer.Rule{Id: ruleID, Apply: skipUnusedColumns})
			batch.Rules = slices.Insert(batch.Rules, findRule(batch.Rules, "pushFilters"), analyzer.Rule{Id: ruleID, Apply: reduceOuterJoins})
			wrapRule(batch, "optimizeJoins", keepAliases)
			wrapRule(batch, "optimizeJoins", hideOuterConditions)
			wrapRule(batch, "optimizeJoins", protectJoins)
			wrapRule(batch, "optimizeJoins", planForLimit)
			batch.Rules = slices.Insert(batch.Rules, findRule(batch.Rules, "replaceAgg"), analyzer.Rule{Id: ruleID, Apply: indexCorrelatedKeys})
			wrapRule(batch, "replaceAgg", func(analyzer.RuleFunc) analyzer.RuleFunc { return readKeyExtrema })
			wrapRule(batch, "replaceIdxSort", protectSorts)
			wrapRule(batch, "replaceIdxSort", removeRemainingSorts)
			wrapRule(batch, "replaceIdxSort", allowTableScans)
			batch.Rules = append(batch.Rules, analyzer.Rule{Id: ruleID, Apply: narrowSystemScans}, analyzer.Rule{Id: ruleID, Apply: skipDuplicateRows})
		}
	}
	return created
}

func wrapRule(batch *analyzer.Batch, name string, wrap func(analyzer.RuleFunc) analyzer.RuleFunc) {
	batch.Rules = slices.Clone(batch.Rules) // every analyzer shares the original
	rule := &batch.Rules[findRule(batch.Rules, name)]
	rule.Apply = wrap(rule.Apply)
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
