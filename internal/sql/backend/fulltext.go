package backend

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/typing"
	"meshdb/internal/model/value"
	"meshdb/internal/sql/fulltext"
	"meshdb/internal/storage/store"
)

// MatchSource is a table that a MATCH can refer to. An empty Database is the current one.
type MatchSource struct {
	TableName
	Alias string
}

// MatchClause is what the syntax tells about a MATCH ... AGAINST.
type MatchClause struct {
	// Sources lists the tables of the enclosing queries, innermost first.
	Sources   []MatchSource
	IsBoolean bool
	// IsCondition is true if only the truth of the result is used, which needs no statistics.
	IsCondition bool
}

// fulltextMatch is a bound MatchClause. Its operands are the columns, and then the query.
type fulltextMatch struct {
	clause     *MatchClause
	operands   []sql.Expression
	definition *schema.Table
	index      *schema.Index
	branchName string
	// search is nil until the first evaluation. query is its text.
	search *fulltext.Search
	query  string
}

var errNoFulltextIndex = mysql.NewSQLError(1191, "", "Can't find FULLTEXT index matching the column list")

// Build is a typing.BuildFunc. As in MySQL, the columns must be those of a FULLTEXT index.
func (c *MatchClause) Build(ctx *sql.Context, operands ...sql.Expression) (sql.Expression, error) {
	if len(getTransaction(ctx).pastTables) > 0 {
		return nil, NewUnsupportedError("MATCH in a statement with AS OF", "use LIKE or REGEXP")
	}
	var alias string
	var names []string
	for _, operand := range operands[:len(operands)-1] {
		column, isColumn := operand.(*expression.GetField)
		if !isColumn || alias != "" && alias != column.Table() {
			return nil, mysql.NewSQLError(mysql.ERWrongArguments, "", "the arguments of MATCH must be columns of one table")
		}
		alias, names = column.Table(), append(names, strings.ToLower(column.Name()))
	}
	sourceIndex := slices.IndexFunc(c.Sources, func(source MatchSource) bool { return strings.EqualFold(source.Alias, alias) })
	if sourceIndex < 0 {
		return nil, errNoFulltextIndex
	}
	source := c.Sources[sourceIndex]
	definition, branchName, err := findTableDefinition(ctx, cmp.Or(source.Database, ctx.GetCurrentDatabase()), source.Name)
	if sql.ErrTableNotFound.Is(err) {
		return nil, NewUnsupportedError("MATCH on the columns of a view or common table expression", "search its table")
	} else if err != nil {
		return nil, err
	}
	for _, index := range definition.FulltextIndexes {
		isUnnamed := func(column schema.ColumnReference) bool { return !slices.Contains(names, strings.ToLower(column.Name)) }
		if len(index.Columns) == len(names) && !slices.ContainsFunc(index.Columns, isUnnamed) {
			return &fulltextMatch{clause: c, operands: operands, definition: definition, index: index, branchName: branchName}, nil
		}
	}
	return nil, errNoFulltextIndex
}

func (m *fulltextMatch) String() string {
	last := len(m.operands) - 1
	return fmt.Sprintf("MATCH %v AGAINST (%v, boolean=%t)", expression.Tuple(m.operands[:last]), m.operands[last], m.clause.IsBoolean)
}

func (m *fulltextMatch) Resolved() bool             { return expression.Tuple(m.operands).Resolved() }
func (*fulltextMatch) Type(*sql.Context) sql.Type   { return types.Float64 }
func (*fulltextMatch) IsNullable(*sql.Context) bool { return false }
func (m *fulltextMatch) Children() []sql.Expression { return m.operands }

func (m *fulltextMatch) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	copied := *m
	copied.operands = children
	return &copied, nil
}

func (m *fulltextMatch) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	texts := make([]string, len(m.operands))
	for index, operand := range m.operands {
		evaluated, err := typing.CoerceToText(ctx, operand).Eval(ctx, row)
		if err != nil {
			return nil, err
		}
		text, _ := value.GetStringBytes(evaluated) // NULL has no words
		texts[index] = string(text)
	}
	if query := texts[len(texts)-1]; m.search == nil || query != m.query {
		if err := m.startSearch(ctx, query); err != nil {
			return nil, err
		}
	}
	return m.search.ComputeRelevance(texts[:len(texts)-1]), nil
}

func (m *fulltextMatch) startSearch(ctx *sql.Context, query string) error {
	search, err := fulltext.NewSearch(query, m.clause.IsBoolean, value.GetCollation(m.definition.Columns[m.index.Positions[0]].Type.GetOperandType()))
	if err == nil && !m.clause.IsCondition {
		err = m.collectStatistics(ctx, search)
	}
	if err == nil {
		m.search, m.query = search, query
	}
	return err
}

func (m *fulltextMatch) collectStatistics(ctx *sql.Context, search *fulltext.Search) error {
	source, err := getTransaction(ctx).open(ctx, m.branchName)
	if err != nil {
		return err
	}
	rows, err := source.Scan(m.definition, m.definition.Primary, store.KeyRange{})
	if err != nil {
		return err
	}
	for texts := []string(nil); ctx.Err() == nil && rows.Next(); texts = texts[:0] {
		for _, position := range m.index.Positions {
			if stored := rows.GetValues()[position]; !stored.IsNull() {
				texts = append(texts, stored.String())
			}
		}
		search.AddRow(texts)
	}
	return cmp.Or(rows.Close(), ctx.Err())
}

// IsFullText implements sql.Index. Only a declaredTable lists such an index.
func (i *Index) IsFullText() bool { return i.definition.Fulltext }

// IndexType implements sql.Index.
func (i *Index) IndexType() string {
	if i.IsFullText() {
		return "FULLTEXT"
	}
	return i.indexDescription.IndexType()
}
