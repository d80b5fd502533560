package planner

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// assumedRowCount is the estimate for a derived table.
const assumedRowCount = 1000

// inputSet holds indexes of joinGraph.inputs as bits.
type inputSet uint64

// joinGraph is a tree of inner joins, without their order.
type joinGraph struct {
	inputs     []joinInput
	conditions []joinCondition
}

// joinInput is a table, or a join that is not an inner one.
type joinInput struct {
	node   sql.Node
	tables []sql.TableId
	// firstTable is the table that the input reads first, and scan estimates the input without a join condition.
	firstTable sql.Node
	scan       estimate
	lookups    []joinLookup
}

// joinLookup is an index that finds rowCount rows of an input for each row of keyInputs, of which keptCount pass the
// input's own filter.
type joinLookup struct {
	keyInputs           inputSet
	rowCount, keptCount float64
}

type joinCondition struct {
	sql.Expression
	inputs inputSet
}

// orderGreedily returns root with each tree of inner joins in the cheapest of the orders that start with any input
// and always add the input that leaves the fewest rows.
func orderGreedily(ctx *sql.Context, root sql.Node) sql.Node {
	dependsOnOrder := func(node sql.Node) bool {
		join, isJoined := node.(*plan.JoinNode)
		_, isJSONTable := node.(*plan.JSONTable)
		return isJSONTable || isJoined && join.Op.IsLateral()
	}
	if _, isTable := root.(plan.TableIdNode); isTable || containsNode(root, dependsOnOrder) {
		return root
	}
	if join, ok := root.(*plan.JoinNode); !ok || !isInnerJoin(join) {
		ordered, _, _ := rewriteChildren(ctx, root, func(child sql.Node) (sql.Node, transform.TreeIdentity, error) {
			return orderGreedily(ctx, child), transform.NewTree, nil
		}) // fails only on a wrong count
		return ordered
	}
	var graph joinGraph
	graph.addNode(ctx, root)
	graph.connectInputs(ctx)
	cheapestOrder, lowestCost := graph.findOrder(0)
	for first := 1; first < len(graph.inputs); first++ {
		if order, cost := graph.findOrder(first); cost < lowestCost {
			cheapestOrder, lowestCost = order, cost
		}
	}
	return graph.buildJoins(ctx, cheapestOrder)
}

func (g *joinGraph) addNode(ctx *sql.Context, node sql.Node) {
	join, ok := node.(*plan.JoinNode)
	if !ok || !isInnerJoin(join) {
		g.inputs = append(g.inputs, newJoinInput(ctx, orderGreedily(ctx, node)))
		return
	}
	g.addNode(ctx, join.Left())
	g.addNode(ctx, join.Right())
	for _, condition := range expression.SplitConjunction(ctx, join.Filter) {
		g.conditions = append(g.conditions, joinCondition{Expression: condition})
	}
}

func newJoinInput(ctx *sql.Context, node sql.Node) joinInput {
	input := joinInput{node: node, firstTable: node}
	for _, table := range listJoinedTables(node) {
		input.tables = append(input.tables, table.Id())
	}
	var filters []sql.Expression
	for {
		if filter, isFilter := input.firstTable.(*plan.Filter); isFilter {
			filters = append(filters, expression.SplitConjunction(ctx, filter.Expression)...)
		} else if !isJoin(input.firstTable) {
			break
		}
		input.firstTable = input.firstTable.Children()[0]
	}
	rowCount := estimateTableRowCount(ctx, input.firstTable)
	input.scan = estimate{rowCount, rowCount}
	if index := findKeyedIndex(input.firstTable, filters, isConstantKey); index != nil {
		rowCount = max(1, index.EstimateRowCount(ctx, 1))
		input.scan = estimate{rowCount, seekCost + rowCount*indexRowCost}
	} else if len(filters) > 0 {
		input.scan.rowCount = max(1, rowCount*filterSelectivity)
	}
	return input
}

func estimateTableRowCount(ctx *sql.Context, node sql.Node) float64 {
	if table := getScannedTable(node); table != nil {
		if counted, ok := table.UnderlyingTable().(sql.StatisticsTable); ok {
			rowCount, _, _ := counted.RowCount(ctx) // reading the table reports the same error
			return max(1, float64(rowCount))
		}
	}
	return assumedRowCount
}

// connectInputs finds the inputs of each condition, and the lookups that it allows.
func (g *joinGraph) connectInputs(ctx *sql.Context) {
	for conditionIndex := range g.conditions {
		condition := &g.conditions[conditionIndex]
		condition.inputs = g.findInputs(ctx, condition.Expression)
		for inputIndex := range g.inputs {
			input, self := &g.inputs[inputIndex], inputSet(1)<<inputIndex
			isKey := func(key sql.Expression) bool { return g.findInputs(ctx, key)&self == 0 }
			if index := findKeyedIndex(input.firstTable, []sql.Expression{condition.Expression}, isKey); index != nil {
				rowCount := max(1, index.EstimateRowCount(ctx, 1))
				keptCount := rowCount * input.scan.rowCount / estimateTableRowCount(ctx, input.firstTable)
				input.lookups = append(input.lookups, joinLookup{condition.inputs &^ self, rowCount, keptCount})
			}
		}
	}
}

// findInputs returns the inputs whose columns root reads, or all if it has a subquery or a column of no input.
func (g *joinGraph) findInputs(ctx *sql.Context, root sql.Expression) (found inputSet) {
	sql.Inspect(ctx, root, func(_ *sql.Context, inspected sql.Expression) bool {
		all := inputSet(1)<<len(g.inputs) - 1
		switch inspected := inspected.(type) {
		case *plan.Subquery:
			found = all
		case *expression.GetField:
			if index := slices.IndexFunc(g.inputs, func(input joinInput) bool { return slices.Contains(input.tables, inspected.TableId()) }); index >= 0 {
				found |= 1 << index
			} else {
				found = all
			}
		}
		return true
	})
	return found
}

func (g *joinGraph) findOrder(first int) (order []int, cost float64) {
	order, cost = []int{first}, g.inputs[first].scan.readCost
	for joined, rowCount := inputSet(1)<<first, g.inputs[first].scan.rowCount; len(order) < len(g.inputs); {
		next, smallest := -1, estimate{}
		for candidate := range g.inputs {
			if joined&(1<<candidate) != 0 {
				continue
			}
			if step := g.estimateStep(joined, rowCount, candidate); next < 0 || step.rowCount < smallest.rowCount {
				next, smallest = candidate, step
			}
		}
		order, joined = append(order, next), joined|1<<next
		rowCount, cost = max(1, smallest.rowCount), cost+smallest.readCost
	}
	return order, cost
}

// estimateStep estimates the join of rowCount rows of the inputs in joined with the input at index.
func (g *joinGraph) estimateStep(joined inputSet, rowCount float64, index int) estimate {
	input, self := &g.inputs[index], inputSet(1)<<index
	if !slices.ContainsFunc(g.conditions, func(condition joinCondition) bool { return condition.inputs&^joined == self }) {
		return estimate{rowCount * input.scan.rowCount, rowCount * input.scan.readCost}
	}
	step := estimate{math.Inf(1), input.scan.readCost + input.scan.rowCount*hashBuildCost + rowCount*hashProbeCost}
	for _, lookup := range input.lookups {
		if lookup.keyInputs&^joined == 0 {
			step = estimate{min(step.rowCount, rowCount*lookup.keptCount), min(step.readCost, rowCount*(seekCost+lookup.rowCount*indexRowCost))}
		}
	}
	if math.IsInf(step.rowCount, 1) {
		step.rowCount = max(rowCount, input.scan.rowCount)
	}
	return step
}

// buildJoins gives each condition to the first join that has all of its inputs.
func (g *joinGraph) buildJoins(ctx *sql.Context, order []int) sql.Node {
	root, joined := g.inputs[order[0]].node, inputSet(1)<<order[0]
	for _, index := range order[1:] {
		joined |= 1 << index
		var applied []sql.Expression
		joinType := plan.JoinTypeCross
		g.conditions = slices.DeleteFunc(g.conditions, func(condition joinCondition) bool {
			isReady := condition.inputs&^joined == 0
			if isReady {
				applied, joinType = append(applied, condition.Expression), plan.JoinTypeInner
			}
			return isReady
		})
		root = plan.NewJoin(ctx, root, g.inputs[index].node, joinType, expression.JoinAnd(applied...))
	}
	return root
}
