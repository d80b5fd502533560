package planner

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"meshdb/internal/sql/backend"
)

// allowMissingParents skips a rule that resolves the foreign keys of a new table, if the backend omits its invalid ones.
func allowMissingParents(resolve analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		if creation, isCreation := root.(*plan.CreateTable); isCreation && backend.OmitsInvalidForeignKeys(creation) {
			return root, transform.SameTree, nil
		}
		return resolve(ctx, a, root, scope, selector, flags)
	}
}
