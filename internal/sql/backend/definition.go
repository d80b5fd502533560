package backend

import (
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	storedexpression "meshdb/internal/model/expression"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/typing"
	"meshdb/internal/model/value"
)

// This file converts go-mysql-server's descriptions of columns and constraints to the catalog's.

// formatExpression returns SQL text whose column references are quoted and name no table. It prefers the text of
// the plan, in which different spellings of a definition agree.
func formatExpression(ctx *sql.Context, formatted sql.Expression) (string, error) {
	if transform.InspectExpr(ctx, formatted, func(_ *sql.Context, node sql.Expression) bool {
		_, isStoredCall := node.(typing.StoredFunctionCall)
		return isStoredCall
	}) {
		return "", NewUnsupportedError("a stored function in a CHECK, generated column or default", "write its expression, or use a trigger")
	}
	var declared *declaredExpression
	if !transform.InspectExpr(ctx, formatted, func(_ *sql.Context, node sql.Expression) (hasSource bool) {
		declared, hasSource = node.(*declaredExpression)
		return hasSource
	}) { // a literal or CURRENT_TIMESTAMP
		return formatPlan(ctx, formatted)
	}
	preferred, err := formatPlan(ctx, declared.Expression)
	if err != nil {
		return "", err
	}
	text, isExact := storedexpression.FormatSource(declared.source, preferred)
	if !isExact {
		return "", NewUnsupportedError("storing the expression "+text, "write it with other operators or functions, or use a trigger")
	}
	return text, nil
}

func formatPlan(ctx *sql.Context, formatted sql.Expression) (string, error) {
	quoted, _, err := transform.Expr(ctx, formatted, func(ctx *sql.Context, node sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if field, ok := node.(*expression.GetField); ok {
			unqualified := expression.NewGetField(field.Index(), field.Type(ctx), field.Name(), field.IsNullable(ctx))
			return unqualified.WithQuotedNames(sql.GetSchemaFormatter(sql.EngineOverrides{}), true), transform.NewTree, nil
		}
		if literal, ok := node.(*expression.Literal); ok {
			if duration, isTime := literal.Value().(types.Timespan); isTime { // it would be written without quotes
				return expression.NewLiteral(duration.String(), types.LongText), transform.NewTree, nil
			} else if text, isText := literal.Value().(string); isText && !utf8.ValidString(text) {
				return expression.NewLiteral([]byte(text), types.LongBlob), transform.NewTree, nil
			}
		}
		return node, transform.SameTree, nil
	})
	if err != nil {
		return "", err
	}
	return quoted.String(), nil
}

// findCopiedText returns the stored text of an expression that a query has copied from the catalog.
func findCopiedText(ctx *sql.Context, declared *sql.ColumnDefaultValue) (text string, isCopied bool) {
	isCopied = declared != nil && transform.InspectExpr(ctx, declared.Expr, func(_ *sql.Context, node sql.Expression) bool {
		shown, isShown := node.(*shownExpression)
		if isShown {
			text = shown.text
		}
		return isShown
	})
	return text, isCopied
}

func defineExpression(ctx *sql.Context, declared *sql.ColumnDefaultValue) (schema.Expression, error) {
	if declared == nil {
		return schema.Expression{}, nil
	}
	if text, isCopied := findCopiedText(ctx, declared); isCopied {
		return schema.NewExpression(text), nil
	}
	text, err := formatExpression(ctx, declared.Expr)
	// ColumnDefaultValue.String knows which expressions take parentheses.
	wrapped := sql.ColumnDefaultValue{Expr: &sql.UnresolvedColumnDefault{ExprString: text}, Literal: declared.Literal}
	return schema.NewExpression(wrapped.String()), err
}

func defineColumn(ctx *sql.Context, column *sql.Column, tableCollation sql.CollationID) (definition schema.ColumnDefinition, err error) {
	definition = schema.ColumnDefinition{
		Name: column.Name, NotNull: !column.Nullable, AutoIncrement: column.AutoIncrement,
		Virtual: column.Virtual && column.Generated != nil, Comment: column.Comment,
	}
	sqlType := column.Type
	if collated, ok := sqlType.(sql.TypeWithCollation); ok && collated.Collation() == sql.Collation_Unspecified {
		if sqlType, err = collated.WithNewCollation(tableCollation); err != nil {
			return definition, err
		}
	}
	if definition.Type, err = value.NewType(sqlType); err != nil {
		return definition, err
	}
	applyCollationOption(&definition)
	definition.ApplyPolicyOption()
	if definition.Default, err = defineExpression(ctx, column.Default); err != nil {
		return definition, err
	}
	if _, isCopied := findCopiedText(ctx, column.Default); !isCopied {
		if definition.Default, err = convertDefaultToUTC(ctx, definition.Type, definition.Default); err != nil {
			return definition, err
		}
	}
	if definition.OnUpdate, err = defineExpression(ctx, column.OnUpdate); err != nil {
		return definition, err
	}
	definition.Generated, err = defineExpression(ctx, column.Generated)
	return definition, err
}

func defineOrder(order *sql.ColumnOrder) schema.ColumnOrder {
	if order == nil {
		return schema.ColumnOrder{}
	}
	return schema.ColumnOrder{First: order.First, After: schema.ColumnReference{Name: order.AfterColumn}}
}

func defineIndex(index *sql.IndexDef) (schema.IndexDefinition, error) {
	definition := schema.IndexDefinition{
		Name: index.Name, Columns: schema.ReferToColumns(index.ColumnNames()...), Unique: index.IsUnique(), Fulltext: index.IsFullText(), Comment: index.Comment,
	}
	if index.IsSpatial() || index.IsVector() {
		return definition, NewUnsupportedError("a SPATIAL or VECTOR index", "use an ordinary index on a generated column")
	}
	for _, column := range index.Columns {
		if column.Expression != nil {
			return definition, NewUnsupportedError("an index on an expression", "add a generated column and index it")
		}
		if column.Length > 0 && index.IsPrimary() {
			return definition, NewUnsupportedError("a prefix length in a primary key", "use the whole column, as VARCHAR or VARBINARY")
		}
		definition.PrefixLengths = append(definition.PrefixLengths, int(column.Length))
	}
	return definition, nil
}

func defineCheck(ctx *sql.Context, check *sql.CheckConstraint) (schema.CheckDefinition, error) {
	text, err := formatExpression(ctx, check.Expr)
	return schema.CheckDefinition{Name: check.Name, Expression: schema.NewExpression(text), NotEnforced: !check.Enforced}, err
}

func defineForeignKey(key *sql.ForeignKeyConstraint) (schema.ForeignKeyDefinition, error) {
	_, branchName := SplitDatabaseName(key.Database)
	parentDatabase, parentBranchName := SplitDatabaseName(key.ParentDatabase)
	if branchName != parentBranchName {
		return schema.ForeignKeyDefinition{}, NewUnsupportedError("a foreign key across branches", "refer to the table of the same branch")
	}
	if key.OnDelete == sql.ForeignKeyReferentialAction_SetDefault || key.OnUpdate == sql.ForeignKeyReferentialAction_SetDefault {
		return schema.ForeignKeyDefinition{}, NewUnsupportedError("the referential action SET DEFAULT", "use SET NULL")
	}
	defineAction := func(action sql.ForeignKeyReferentialAction) string {
		return strings.TrimPrefix(string(action), string(sql.ForeignKeyReferentialAction_DefaultAction))
	}
	return schema.ForeignKeyDefinition{
		Name: key.Name, Columns: schema.ReferToColumns(key.Columns...), OnDelete: defineAction(key.OnDelete), OnUpdate: defineAction(key.OnUpdate),
		ParentDatabase: parentDatabase, ParentTable: key.ParentTable, ParentColumns: schema.ReferToColumns(key.ParentColumns...),
	}, nil
}
