package typing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/value"
)

// MySQL's coercibilities. Of two operands, the one with the lower gives the collation.
const (
	explicitCoercibility = 0
	columnCoercibility   = 2
	derivedCoercibility  = 3 // below a literal's, to which the builder gives the column's type before alignment
	literalCoercibility  = 4
	noCoercibility       = 7 // of an operand that is not text
)

// IsCollated reports whether values of a type can be equal without having equal bytes.
func IsCollated(sqlType sql.Type) bool {
	return types.IsTextOnly(sqlType) && value.GetCollation(sqlType) != value.DefaultCollation
}

type legacyCollationsKey struct{}

// WithLegacyCollations returns a context in which COLLATE, CONVERT, a literal and a label give version 1 of their collation, as they do in the
// stored expressions of formats 1 to 3.
func WithLegacyCollations(ctx *sql.Context) *sql.Context {
	return ctx.WithContext(context.WithValue(ctx.Context, legacyCollationsKey{}, true))
}

// getNamedCollation returns the version of id for text that does not take its collation from a column.
func getNamedCollation(ctx *sql.Context, id sql.CollationID) value.Collation {
	if id != sql.Collation_Default && ctx.Value(legacyCollationsKey{}) != nil {
		return value.GetLegacyCollation(id)
	}
	return value.Collation{CollationID: id}
}

// deriveCollation returns the collation in which operands are compared or combined. The type that
// go-mysql-server gives to the result of a function mostly lacks the collation of its arguments.
func deriveCollation(ctx *sql.Context, operands ...sql.Expression) (collation value.Collation, coercibility byte) {
	collation, coercibility = value.DefaultCollation, noCoercibility
	for _, operand := range operands {
		if operand == nil {
			continue
		}
		if operandType := operand.Type(ctx); types.IsTextOnly(operandType) || hasLabels(operandType) || types.IsJSON(operandType) && isInStatement(ctx) {
			next, nextCoercibility := deriveOwnCollation(ctx, operand, getCollationAsText(ctx, operandType))
			resolved, lowest := sql.ResolveCoercibility(collation.CollationID, coercibility, next.CollationID, nextCoercibility)
			if coercibility == nextCoercibility && collation.CharacterSet() == sql.CharacterSet_utf8mb3 && next.CharacterSet() == sql.CharacterSet_utf8mb4 &&
				isConnectionCollation(ctx, collation.CollationID, operands) {
				resolved, lowest = next.CollationID, nextCoercibility // a derived table's text in the connection's utf8mb3 is converted to the superset
			}
			isKept, isNext := resolved == collation.CollationID && lowest == coercibility, resolved == next.CollationID && lowest == nextCoercibility
			switch {
			case resolved == sql.Collation_binary: // which stands for no rule between two character sets
			case isKept && isNext: // of two versions, the current one applies
				collation.IsLegacy = collation.IsLegacy && next.IsLegacy
			case isNext:
				collation, coercibility = next, lowest
			case !isKept:
				collation, coercibility = getNamedCollation(ctx, resolved), lowest
			}
		}
	}
	return collation, coercibility
}

// formattingFunctions return text that is coercible and has the connection's collation, whichever their arguments have.
var formattingFunctions = strings.Fields("bin conv dayname format hex md5 monthname oct sha sha1 sha2 to_base64")

func isFormattingCall(operand sql.Expression) bool {
	call, isCall := operand.(sql.FunctionExpression)
	return isCall && slices.Contains(formattingFunctions, strings.ToLower(call.FunctionName()))
}

// isDateFormatCall reports whether operand has the connection's collation, and the coercibility of its second argument.
func isDateFormatCall(operand sql.Expression) bool {
	call, isCall := operand.(sql.FunctionExpression)
	return isCall && slices.Contains([]string{"date_format", "time_format"}, strings.ToLower(call.FunctionName()))
}

// isFormattedText reports whether operand is coercible text that is computed from a call of one of formattingFunctions,
// of DATE_FORMAT, or from a CoercibleText or user variable.
func isFormattedText(ctx *sql.Context, operand sql.Expression) bool {
	if !transform.InspectExpr(ctx, operand, func(_ *sql.Context, part sql.Expression) bool {
		_, isDerived := part.(*CoercibleText)
		_, isStoredCall := part.(StoredFunctionCall)
		_, isUserVariable := part.(*expression.UserVar)
		return isDerived || isStoredCall || isUserVariable || isFormattingCall(part) || isDateFormatCall(part)
	}) {
		return false
	}
	_, coercibility := deriveCollation(ctx, operand)
	return coercibility == derivedCoercibility || coercibility == literalCoercibility
}

func deriveOwnCollation(ctx *sql.Context, operand sql.Expression, declared value.Collation) (value.Collation, byte) {
	if isFormattingCall(operand) {
		return getConnectionCollation(ctx), literalCoercibility
	}
	arguments := operand.Children()
	if types.IsJSON(operand.Type(ctx)) {
		return value.DefaultCollation, columnCoercibility
	} else if isJSONTextCall(operand) && isInStatement(ctx) {
		return value.DefaultCollation, literalCoercibility
	} else if isDateFormatCall(operand) {
		_, coercibility := deriveCollation(ctx, arguments[1])
		return getConnectionCollation(ctx), min(coercibility, literalCoercibility)
	}
	switch operand := operand.(type) {
	case *expression.CollatedExpression:
		return getNamedCollation(ctx, declared.CollationID), explicitCoercibility
	case *CoercibleText:
		return declared, derivedCoercibility
	case *connectionText:
		return deriveCollation(withConnectionCollation(ctx, operand.id), operand.Expression)
	case *expression.Literal:
		if isBinaryColumnText(operand) && isInStatement(ctx) {
			return declared, columnCoercibility
		} else if !declared.IsLegacy {
			declared = getNamedCollation(ctx, declared.CollationID)
		}
		return declared, literalCoercibility
	case StoredFunctionCall:
		return declared, derivedCoercibility
	case *expression.UserVar:
		if !strings.HasSuffix(declared.Name(), "_bin") { // it yields to a column, where MySQL would refuse the mix
			return declared, derivedCoercibility
		}
		return declared, columnCoercibility
	case *Variable:
		if operand.IsCoercible { // like its constant
			return declared, literalCoercibility
		}
		return declared, columnCoercibility
	case *expression.Convert, *cast:
		return getConnectionCollation(ctx), columnCoercibility
	case *Conversion:
		if _, coercibility := deriveCollation(ctx, arguments...); coercibility != noCoercibility {
			return declared, min(coercibility, literalCoercibility)
		}
		return getComputedCollation(ctx, declared), literalCoercibility
	case *expression.SystemVar:
		return getComputedCollation(ctx, declared), literalCoercibility
	case *characterSetConversion:
		return getNamedCollation(ctx, declared.CollationID), columnCoercibility
	case *plan.Subquery:
		if SelectsLiteral(ctx, operand.Query, 0) {
			return declared, literalCoercibility
		}
		return declared, columnCoercibility
	case *singleEvaluation:
		arguments = []sql.Expression{operand.aligned}
	case *choice:
		arguments = operand.originalResults
	case *aggregation.GroupConcat:
		arguments = operand.OutputExpressions()
	case sql.FunctionExpression:
	default:
		if len(arguments) == 0 { // a column, variable or subquery
			return declared, columnCoercibility
		}
	}
	if collation, coercibility := deriveCollation(ctx, arguments...); coercibility != noCoercibility {
		return collation, coercibility
	}
	return getComputedCollation(ctx, declared), literalCoercibility
}

// getComputedCollation returns the collation of a text that is computed from no other. go-mysql-server declares its default for any.
func getComputedCollation(ctx *sql.Context, declared value.Collation) value.Collation {
	if connection := getConnectionCollation(ctx); declared == value.DefaultCollation && connection != value.BinaryCollation {
		return connection
	}
	return declared
}

// isJSONTextCall reports whether operand returns text of a JSON value, which compares by bytes whichever collation its arguments have.
func isJSONTextCall(operand sql.Expression) bool {
	switch call := operand.(type) {
	case *jsonScalar:
		return true
	case sql.FunctionExpression:
		return strings.HasPrefix(strings.ToLower(call.FunctionName()), "json")
	default:
		return false
	}
}

// collateSearchPattern gives the pattern of JSON_SEARCH the collation of JSON text, unless it has a stronger one than a literal's.
func collateSearchPattern(ctx *sql.Context, pattern sql.Expression) sql.Expression {
	collation, coercibility := deriveCollation(ctx, pattern)
	if coercibility >= literalCoercibility {
		collation = value.DefaultCollation
	}
	return Coerce(ctx, pattern, collation.GetTextType())
}

// GetCollatedType returns the type of operand, with the collation of the columns or formatting calls that it is computed from.
func GetCollatedType(ctx *sql.Context, operand sql.Expression) sql.Type {
	declared := operand.Type(ctx)
	if !types.IsTextOnly(declared) {
		return declared
	}
	collation, coercibility := deriveCollation(ctx, operand)
	if collation != value.GetCollation(declared) && (coercibility <= columnCoercibility || isFormattedText(ctx, operand)) {
		return collation.GetTextType()
	}
	return declared
}

// needsCollating reports whether operands are all text, and go-mysql-server could compare them in another
// collation than MySQL does.
func needsCollating(ctx *sql.Context, operands ...sql.Expression) bool {
	if slices.ContainsFunc(operands, func(operand sql.Expression) bool { return !types.IsTextOnly(operand.Type(ctx)) }) {
		return false
	}
	collation, _ := deriveCollation(ctx, operands...)
	hasColumn := slices.ContainsFunc(operands, func(operand sql.Expression) bool {
		_, isColumn := operand.(*expression.GetField)
		return isColumn
	})
	return collation != value.DefaultCollation || slices.ContainsFunc(operands, func(operand sql.Expression) bool {
		return IsCollated(operand.Type(ctx)) && (!IsLiteral(operand) || !hasColumn && isInStatement(ctx)) // the library prefers a column to a literal
	})
}

// collateOperand gives operand the comparison type of collation. An index remains usable only in its own.
func collateOperand(ctx *sql.Context, operand sql.Expression, collation value.Collation) sql.Expression {
	target := collation.GetComparisonType()
	if target.Equals(operand.Type(ctx)) {
		return operand
	}
	switch operand := operand.(type) {
	case *expression.Literal:
		return expression.NewLiteral(operand.Value(), target)
	case *CoercibleText:
		return collateOperand(ctx, operand.Expression, collation)
	case *expression.GetField:
		if value.GetCollation(operand.Type(ctx)) == collation {
			return RetypeField(ctx, operand, target)
		}
	}
	return &Conversion{operand, target}
}

// LacksComparisonType reports whether an operand of comparison is text whose type does not compare as its collation does.
func LacksComparisonType(ctx *sql.Context, comparison expression.Comparer) bool {
	_, isList := comparison.Right().(expression.Tuple) // an aligned IN compares bytes
	return !isList && slices.ContainsFunc(comparison.Children(), func(operand sql.Expression) bool {
		operandType := GetCollatedType(ctx, operand)
		return IsCollated(operandType) && !value.GetCollation(operandType).GetComparisonType().Equals(operand.Type(ctx))
	})
}

// CollateComparison gives the text operands of comparison the collation in which MySQL compares them.
func CollateComparison(ctx *sql.Context, comparison expression.Comparer) expression.Comparer {
	left, right := comparison.Left(), comparison.Right()
	if !needsCollating(ctx, left, right) {
		return comparison
	}
	collation, _ := deriveCollation(ctx, left, right)
	return replaceOperands(ctx, comparison, collateOperand(ctx, left, collation), collateOperand(ctx, right, collation))
}

// comparisonGroup is the operands of an operator such as =, IN or CASE, whose strings are all compared in one collation.
type comparisonGroup struct{ collation value.Collation }

func newComparisonGroup(ctx *sql.Context, operands ...sql.Expression) comparisonGroup {
	collation, coercibility := deriveCollation(ctx, operands...)
	if slices.ContainsFunc(operands, func(operand sql.Expression) bool {
		return getClass(operand.Type(ctx)) == classBinary && (coercibility > columnCoercibility || !isCoercibleBinary(operand, collation))
	}) {
		collation = value.BinaryCollation
	}
	return comparisonGroup{collation}
}

// isCoercibleBinary reports whether a binary operand takes the collation of a column that it is compared with.
func isCoercibleBinary(operand sql.Expression, collation value.Collation) bool {
	_, isValid := decodeBinaryLiteral(operand, collation)
	return isValid
}

// decodeBinaryLiteral returns false unless operand is a binary literal or parameter whose bytes are text in the character set of collation.
func decodeBinaryLiteral(operand sql.Expression, collation value.Collation) (text string, isValid bool) {
	if parameter, isVariable := operand.(*Variable); isVariable && parameter.IsCoercible {
		operand = expression.NewLiteral(parameter.Value, parameter.ValueType)
	}
	if !isBinaryLiteral(operand) {
		return "", false
	}
	encoded := fmt.Appendf(nil, "%s", operand.(*expression.Literal).Value())
	if !HasOtherEncoding(collation.GetTextType()) {
		return string(encoded), utf8.Valid(encoded)
	}
	return decodeCharacters(encoded, collation.CharacterSet())
}

// convertOperand gives a string the group's collation.
func (g comparisonGroup) convertOperand(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if g.collation == value.BinaryCollation {
		return Coerce(ctx, operand, types.LongBlob)
	} else if text, isDecoded := decodeBinaryLiteral(operand, g.collation); isDecoded {
		operand = expression.NewLiteral(text, types.LongText)
	}
	return collateOperand(ctx, CoerceToText(ctx, operand), g.collation)
}

// alignMember aligns a comparison of two of the group's operands.
func (g comparisonGroup) alignMember(ctx *sql.Context, comparison expression.Comparer) sql.Expression {
	left, right := comparison.Left(), comparison.Right()
	if getClass(left.Type(ctx)).isString() && getClass(right.Type(ctx)).isString() && newComparisonGroup(ctx, left, right) != g {
		comparison = replaceOperands(ctx, comparison, g.convertOperand(ctx, left), g.convertOperand(ctx, right))
	}
	return getAligned(ctx, comparison)
}

// alignPatternMatch returns nil if the operands of match are strings whose collation go-mysql-server sees.
func alignPatternMatch(ctx *sql.Context, match *expression.Like) sql.Expression {
	collation := newComparisonGroup(ctx, match.LeftChild, match.RightChild).collation
	isBinary := collation == value.BinaryCollation
	return convertChildren(ctx, match, func(index int, operand sql.Expression) sql.Expression {
		if isEscape := index == 2; isBinary && !isEscape && getClass(operand.Type(ctx)) != classBinary && !IsLiteral(operand) {
			return Coerce(ctx, operand, types.LongBlob)
		} else if text, isDecoded := decodeBinaryLiteral(operand, collation); isDecoded && HasOtherEncoding(collation.GetTextType()) {
			return expression.NewLiteral(text, types.LongText)
		}
		switch operand = CoerceToText(ctx, operand); operand.(type) {
		case *expression.GetField, *expression.Literal, *Conversion:
		default:
			if collated := GetCollatedType(ctx, operand); types.IsTextOnly(collated) {
				if own, _ := deriveCollation(ctx, operand); isInStatement(ctx) && !IsCollated(collated) {
					collated = own.GetTextType()
				}
				return &Conversion{operand, collated}
			}
		}
		return operand
	})
}

// expandStringComparison returns STRCMP(left, right) in terms of aligned comparisons.
func expandStringComparison(ctx *sql.Context, left, right sql.Expression) sql.Expression {
	var branches []expression.CaseBranch
	for i, comparison := range []expression.Comparer{
		expression.NewLessThan(left, right), expression.NewEquals(left, right), expression.NewGreaterThan(left, right),
	} {
		branches = append(branches, expression.CaseBranch{Cond: getAligned(ctx, comparison), Value: expression.NewLiteral(int64(i-1), types.Int64)})
	}
	return newChoice(ctx, expression.NewCase(nil, branches, nil))
}

// expandField returns FIELD(arguments...) in terms of aligned comparisons. go-mysql-server's ignores case.
func expandField(ctx *sql.Context, arguments []sql.Expression) sql.Expression {
	hasNumber := slices.ContainsFunc(arguments, func(argument sql.Expression) bool { return getClass(argument.Type(ctx)).isNumber() })
	arguments = slices.Clone(arguments)
	for i, argument := range arguments {
		if arguments[i] = CoerceToText(ctx, argument); hasNumber {
			arguments[i] = CoerceToNumber(ctx, argument)
		}
	}
	branches, group := make([]expression.CaseBranch, len(arguments)-1), newComparisonGroup(ctx, arguments...)
	for i, candidate := range arguments[1:] {
		branches[i].Cond = group.alignMember(ctx, expression.NewEquals(arguments[0], candidate))
		branches[i].Value = expression.NewLiteral(int64(i+1), types.Int64)
	}
	return newChoice(ctx, expression.NewCase(nil, branches, expression.NewLiteral(int64(0), types.Int64)))
}

// AppendCollatedKey appends bytes that are equal exactly for the texts that are equal in textType.
func AppendCollatedKey(key []byte, textType sql.Type, text string) []byte {
	return value.GetCollation(textType).AppendKey(key, text)
}

// CollationCoercibility implements sql.CollationCoercible, for LIKE.
func (c *Conversion) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	if !types.IsTextOnly(c.Target) {
		return c.Target.CollationCoercibility(ctx)
	}
	collation, coercibility := deriveCollation(ctx, c)
	return collation.CollationID, coercibility
}

// SelectsLiteral reports whether each select list of query has a literal at index, or an expression whose text is as coercible.
func SelectsLiteral(ctx *sql.Context, query sql.Node, index int) bool {
	return selectsMatch(query, index, func(selected sql.Expression, source sql.Node) bool {
		field, isField := selected.(*expression.GetField)
		if !isField {
			_, coercibility := deriveCollation(ctx, selected)
			return IsLiteral(selected) || coercibility == derivedCoercibility || coercibility == literalCoercibility
		}
		sourceIndex := source.Schema(ctx).IndexOf(field.Name(), field.Table())
		return sourceIndex >= 0 && SelectsLiteral(ctx, source, sourceIndex)
	})
}

// SelectsCollateClause reports whether the column at index of query has COLLATE.
func SelectsCollateClause(query sql.Node, index int) bool {
	return selectsMatch(query, index, func(selected sql.Expression, _ sql.Node) bool {
		_, isCollated := selected.(*expression.CollatedExpression)
		return isCollated
	})
}

func selectsMatch(query sql.Node, index int, isMatch func(selected sql.Expression, source sql.Node) bool) bool {
	switch query.(type) {
	case *plan.Project, *plan.GroupBy:
		projections := query.(sql.Projector).ProjectedExprs()
		if index >= len(projections) { // the analyzer reports a union of different column counts
			return false
		}
		selected := projections[index]
		if alias, isAlias := selected.(*expression.Alias); isAlias {
			selected = alias.Child
		}
		return isMatch(selected, query.Children()[0])
	case *plan.JoinNode, *plan.Window, *plan.StrExpr: // the last stands in for a query while a column is named
		return false
	}
	return len(query.Children()) > 0 && !slices.ContainsFunc(query.Children(), func(child sql.Node) bool { return !selectsMatch(child, index, isMatch) })
}

// CoerceSubqueryColumn is CoerceCompared for operand and the value at index in a row of subquery.
func CoerceSubqueryColumn(ctx *sql.Context, operand sql.Expression, subquery *plan.Subquery, index int) (_, element sql.Expression) {
	element = expression.NewGetField(index, subquery.Query.Schema(ctx)[index].Type, "", true)
	if collated := GetCollatedType(ctx, operand); IsCollated(collated) && types.IsTextOnly(element.Type(ctx)) && SelectsLiteral(ctx, subquery.Query, index) {
		element = &Conversion{element, collated}
	}
	return CoerceCompared(ctx, operand, element)
}

// ErrIllegalCollationMix reports a comparison of texts of which neither has the stronger collation.
var ErrIllegalCollationMix = errors.New("illegal mix of collations")

// CheckCollations refuses compared operands that MySQL finds no collation for. Align takes the first one's, so that a stored
// CHECK or generated column keeps its result. isIgnored is true for an operand whose collation may not be its own.
func CheckCollations(ctx *sql.Context, operands []sql.Expression, isIgnored func(sql.Expression, sql.CollationID) bool) error {
	if slices.ContainsFunc(operands, func(operand sql.Expression) bool { return !types.IsTextOnly(operand.Type(ctx)) }) {
		return nil
	}
	common, lowest := deriveCollation(ctx, operands...)
	for _, operand := range operands { // text that is combined from an illegal mix has no collation, unless another operand has COLLATE
		if parts := listCombinedTexts(ctx, operand); lowest == columnCoercibility && len(parts) > 0 {
			if err := CheckCollations(ctx, parts, isIgnored); err != nil {
				return err
			}
		}
	}
	if lowest > columnCoercibility || lowest == columnCoercibility && strings.HasSuffix(common.Name(), "_bin") {
		return nil
	}
	first := sql.Collation_Unspecified
	for _, operand := range operands {
		collation, coercibility := deriveCollation(ctx, operand)
		if coercibility != lowest || collation.CharacterSet() != common.CharacterSet() || lowest == columnCoercibility && isIgnored(operand, collation.CollationID) {
			continue
		} else if first = cmp.Or(first, collation.CollationID); first != collation.CollationID {
			return fmt.Errorf("%w %s and %s in a comparison; write COLLATE after one operand", ErrIllegalCollationMix, first.Name(), collation.Name())
		}
	}
	return nil
}

// listCombinedTexts returns the arguments from which operand takes its collation, if it is a string function or a choice.
func listCombinedTexts(ctx *sql.Context, operand sql.Expression) (texts []sql.Expression) {
	if isFormattingCall(operand) || isDateFormatCall(operand) {
		return nil
	}
	switch operand := operand.(type) {
	case *choice:
		texts = operand.originalResults
	case *correctedCall, *function.Upper, *function.Lower, *function.Coalesce, *function.IfNull: // Align makes the last two a choice
		texts = operand.Children()
	}
	return slices.DeleteFunc(slices.Clone(texts), func(text sql.Expression) bool { return !types.IsTextOnly(text.Type(ctx)) })
}
