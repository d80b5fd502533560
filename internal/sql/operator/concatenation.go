package operator

import (
	"cmp"
	"sort"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/sorters"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/hooks"
	"meshdb/internal/model/typing"
)

// warningConcatenationCut is MySQL's ER_CUT_VALUE_GROUP_CONCAT.
const warningConcatenationCut = 1260

// concatenation is GROUP_CONCAT. go-mysql-server's skips empty strings, ignores all arguments but the first,
// compares DISTINCT values by bytes, and cuts the result without a warning.
type concatenation struct {
	arguments, keys []sql.Expression
	order           sql.SortConditions
	separator       string
	maxLength       int
	// distinctValues is nil without DISTINCT.
	distinctValues *distinctCount
	// rows holds the text of each row, after the values of keys.
	rows   []sql.Row
	memory reservation
}

func newConcatenation(ctx *sql.Context, call *aggregation.GroupConcat) *concatenation {
	options := hooks.GetConcatenationOptions(call)
	created := &concatenation{separator: options.Separator, maxLength: options.MaxLength}
	for _, argument := range call.OutputExpressions() {
		created.arguments = append(created.arguments, typing.CoerceToText(ctx, argument))
	}
	if options.IsDistinct {
		created.distinctValues = newDistinctCount(ctx, created.arguments)
	}
	for i, key := range call.Children()[:len(options.Order)] {
		created.keys = append(created.keys, cmp.Or(typing.AlignSortKey(ctx, key), key))
		key = expression.NewGetField(i, created.keys[i].Type(ctx), "", true)
		created.order = append(created.order, sql.SortCondition{Expr: key, Order: options.Order[i].Order})
	}
	return created
}

func (c *concatenation) Update(ctx *sql.Context, row sql.Row) error {
	var text string
	for _, argument := range c.arguments {
		value, err := argument.Eval(ctx, row)
		if err != nil || value == nil {
			return err
		}
		part, err := types.ConvertToString(ctx, value, types.LongBlob, nil)
		if err != nil {
			return err
		}
		text += part
	}
	if c.distinctValues != nil {
		previousCount := len(c.distinctValues.seen)
		if err := c.distinctValues.Update(ctx, row); err != nil || len(c.distinctValues.seen) == previousCount {
			return err
		}
	}
	entry := make(sql.Row, 0, len(c.keys)+1)
	for _, key := range c.keys {
		value, err := key.Eval(ctx, row)
		if err != nil {
			return err
		}
		entry = append(entry, value)
	}
	c.rows = append(c.rows, append(entry, text))
	return c.memory.addBytes(ctx, EstimateRowBytes(c.rows[len(c.rows)-1]))
}

func (c *concatenation) Eval(ctx *sql.Context) (any, error) {
	if len(c.rows) == 0 {
		return nil, nil
	}
	sorter := sorters.NewRowSorterWithRows(ctx, c.order, c.rows)
	sort.Stable(sorter)
	var result strings.Builder
	for i, row := range c.rows {
		if i > 0 {
			result.WriteString(c.separator)
		}
		if result.WriteString(row[len(row)-1].(string)); result.Len() > c.maxLength {
			ctx.Warn(warningConcatenationCut, "Row %d was cut by GROUP_CONCAT(): group_concat_max_len is %d", i+1, c.maxLength)
			return c.truncateResult(ctx, result.String()), sorter.GetError()
		}
	}
	return result.String(), sorter.GetError()
}

// truncateResult returns at most maxLength bytes, and of text only whole characters.
func (c *concatenation) truncateResult(ctx *sql.Context, result string) string {
	if types.IsBinaryType(c.arguments[0].Type(ctx)) {
		return result[:c.maxLength]
	}
	return strings.ToValidUTF8(result[:c.maxLength], "")
}

func (c *concatenation) Dispose(ctx *sql.Context) {
	c.memory.releaseBytes(ctx)
	if c.distinctValues != nil {
		c.distinctValues.Dispose(ctx)
	}
}
