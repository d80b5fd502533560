package syntax

import (
	"cmp"
	"reflect"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// This file refuses the syntax that no later stage implements. supported_fields.go has the allow-list.

// The values of ColumnType.KeyOpt, which vitess does not export.
const (
	ColumnPrimaryKey  sqlparser.ColumnKeyOption = 1
	ColumnUnique      sqlparser.ColumnKeyOption = 3
	ColumnUniqueKey   sqlparser.ColumnKeyOption = 4
	ColumnKey         sqlparser.ColumnKeyOption = 5
	columnFulltextKey sqlparser.ColumnKeyOption = 6
)

// NewUnsupportedError returns error 1235, which names a feature and what to use instead.
func NewUnsupportedError(feature, alternative string) error {
	return mysql.NewSQLError(mysql.ERNotSupportedYet, mysql.SSClientError, "%s is not supported: %s", feature, alternative)
}

// CheckSupport refuses tree, a result of Parse, if it has a node or field that nodeRules does not allow.
func CheckSupport(tree sqlparser.Statement) error { return checkFields(reflect.ValueOf(tree), nil) }

// defaultOwners are the nodes in which DEFAULT is the whole value of a column or variable.
var defaultOwners = []reflect.Type{
	reflect.TypeFor[sqlparser.AssignmentExpr](), reflect.TypeFor[sqlparser.AliasedValues](), reflect.TypeFor[sqlparser.SetVarExpr](),
}

// checkFields takes the type of the nearest struct that holds node.
func checkFields(node reflect.Value, parent reflect.Type) (err error) {
	switch node.Kind() {
	case reflect.Interface:
		return checkFields(node.Elem(), parent)
	case reflect.Pointer:
		if node.IsNil() {
			return nil
		} else if _, isLiteral := node.Interface().(*sqlparser.SQLVal); isLiteral {
			return nil
		} else if _, isDefault := node.Interface().(*sqlparser.Default); isDefault && !slices.Contains(defaultOwners, parent) {
			return errNestedDefault
		} else if err := checkValues(node.Interface()); err != nil {
			return err
		}
		return checkFields(node.Elem(), parent)
	case reflect.Slice:
		for index := 0; err == nil && index < node.Len(); index++ {
			err = checkFields(node.Index(index), parent)
		}
	case reflect.Struct:
		rule, isListed := compiledRules[node.Type()]
		if !isListed {
			return NewUnsupportedError("the syntax "+node.Type().Name(), "write the statement without it")
		} else if rule.refusal != nil {
			return rule.refusal
		}
		for index, refusal := range rule.fieldRefusals {
			if field := node.Field(index); refusal != nil && !field.IsZero() && (field.Kind() != reflect.Slice || field.Len() > 0) {
				return refusal
			}
		}
		for _, index := range rule.childIndexes {
			if err := checkFields(node.Field(index), node.Type()); err != nil {
				return err
			}
		}
	}
	return err
}

// compiledRule is a nodeRule by the indexes of the fields.
type compiledRule struct {
	refusal error
	// fieldRefusals is nil for each allowed field.
	fieldRefusals []error
	childIndexes  []int
}

var compiledRules = compileRules()

func compileRules() map[reflect.Type]compiledRule {
	compiled := map[reflect.Type]compiledRule{}
	for _, rule := range nodeRules {
		nodeType, result := reflect.TypeOf(rule.node), compiledRule{refusal: rule.refusal}
		for field := range nodeType.Fields() {
			refusal := rule.refused[field.Name]
			if slices.Contains(strings.Fields(rule.read), field.Name) {
				if field.IsExported() && !slices.Contains(leafTypes, field.Type) {
					result.childIndexes = append(result.childIndexes, field.Index[0])
				}
			} else if refusal == nil && !slices.Contains(strings.Fields(rule.ignored), field.Name) {
				refusal = NewUnsupportedError("the syntax "+nodeType.Name()+"."+field.Name, "write the statement without it")
			}
			result.fieldRefusals = append(result.fieldRefusals, refusal)
		}
		compiled[nodeType] = result
	}
	return compiled
}

// leafTypes are the frequent types that contain nothing to refuse.
var leafTypes = []reflect.Type{
	reflect.TypeFor[sqlparser.AuthInformation](), reflect.TypeFor[sqlparser.ColIdent](), reflect.TypeFor[sqlparser.TableIdent](),
	reflect.TypeFor[sqlparser.Comments](),
}

var (
	errInlineConstraint = NewUnsupportedError("REFERENCES in a column of ALTER TABLE, or CHECK in a column of CHANGE,",
		"add a clause ADD FOREIGN KEY or ADD CHECK")
	errOtherDefault  = NewUnsupportedError("assigning DEFAULT() of another column", "write its value, or DEFAULT for the column's own")
	errNestedDefault = NewUnsupportedError("DEFAULT in parentheses, an expression or a query", "write its value, or DEFAULT alone for a column's own")
)

// checkValues refuses the values and combinations of allowed fields that are not implemented.
func checkValues(node any) error {
	switch node := node.(type) {
	case *sqlparser.Select:
		return cmp.Or(checkStars(node), checkDefinitionNames(node, node.With))
	case *sqlparser.SetOp:
		if first := findFirstSelect(node); node.Limit != nil && first.QueryOpts.SQLCalcFoundRows {
			return NewUnsupportedError("SQL_CALC_FOUND_ROWS in a set operation", "write SELECT SQL_CALC_FOUND_ROWS * FROM (query) AS name")
		}
		return checkDefinitionNames(node, node.With)
	case *sqlparser.JoinTableExpr:
		table, isAliased := node.RightExpr.(*sqlparser.AliasedTableExpr)
		_, isJSONTable := node.RightExpr.(*sqlparser.JSONTableExpr)
		if (isJSONTable || isAliased && table.Lateral) && (node.Join == sqlparser.NaturalLeftJoinStr || node.Join == sqlparser.LeftJoinStr && node.Condition.On == nil) {
			return NewUnsupportedError("NATURAL or USING in a LEFT JOIN of a LATERAL table or JSON_TABLE", "use ON")
		}
	case *sqlparser.Update:
		return checkDefinitionNames(node, node.With)
	case *sqlparser.Delete:
		return checkDefinitionNames(node, node.With)
	case *sqlparser.Insert:
		if len(node.Returning) > 0 && (len(node.OnDup) > 0 || node.Action == sqlparser.ReplaceStr) {
			return NewUnsupportedError("RETURNING after REPLACE or ON DUPLICATE KEY UPDATE", "SELECT the rows in the same transaction")
		}
		return cmp.Or(checkInsertedDefaults(node), checkInsertedValues(node), checkDefinitionNames(node, node.With))
	case *sqlparser.AssignmentExpr:
		if source, isDefault := node.Expr.(*sqlparser.Default); isDefault && source.ColName != "" && !node.Name.Name.EqualString(source.ColName) {
			return errOtherDefault
		}
	case *sqlparser.Load:
		if !node.Local {
			return errLoadData
		}
	case *sqlparser.MatchExpr:
		if strings.HasSuffix(node.Option, sqlparser.QueryExpansionStr) {
			return NewUnsupportedError("WITH QUERY EXPANSION", "search again for words of the best rows")
		}
	case *sqlparser.AccountLimits:
		return checkAccountLimits(node.MaxQueriesPerHour, node.MaxUpdatesPerHour, node.MaxConnectionsPerHour, node.MaxUserConnections)
	case *sqlparser.PasswordOptions:
		return checkAccountLimits(node.ExpirationTime, node.History, node.ReuseInterval, node.FailedAttempts, node.LockTime)
	case *sqlparser.DDL:
		return checkDefinition(node)
	}
	return nil
}

func findFirstSelect(query sqlparser.SelectStatement) *sqlparser.Select {
	switch query := query.(type) {
	case *sqlparser.SetOp:
		return findFirstSelect(query.Left)
	case *sqlparser.ParenSelect:
		return findFirstSelect(query.Select)
	default:
		return query.(*sqlparser.Select)
	}
}

// checkAccountLimits allows only the limits that are omitted or 0, which means none.
func checkAccountLimits(limits ...*sqlparser.SQLVal) error {
	if slices.ContainsFunc(limits, func(limit *sqlparser.SQLVal) bool { return limit != nil && string(limit.Val) != "0" }) {
		return NewUnsupportedError("a limit on an account's use or passwords", "omit it")
	}
	return nil
}

const errorTriggerInWrongDatabase = 1435

func checkDefinition(definition *sqlparser.DDL) error {
	if definition.EventSpec != nil && definition.Action != sqlparser.DropStr {
		return NewUnsupportedError("an event, which every node would run,", "schedule meshdb sql on one node")
	} else if trigger := definition.TriggerSpec; trigger != nil && !trigger.TrigName.Qualifier.IsEmpty() && !definition.Table.DbQualifier.IsEmpty() &&
		!strings.EqualFold(trigger.TrigName.Qualifier.String(), definition.Table.DbQualifier.String()) {
		return mysql.NewSQLError(errorTriggerInWrongDatabase, "", "a trigger must be in the database of its table")
	} else if definition.TableSpec == nil {
		return nil
	}
	primaryKeyCount := 0
	for _, column := range definition.TableSpec.Columns {
		switch declared := column.Type; {
		case declared.ForeignKeyDef != nil && definition.ColumnAction != "", declared.Constraint != nil && definition.ColumnAction == sqlparser.ChangeStr:
			return errInlineConstraint
		case declared.KeyOpt == columnFulltextKey:
			return NewUnsupportedError("FULLTEXT KEY in the definition of a column", "add a clause FULLTEXT (column)")
		case declared.KeyOpt == ColumnPrimaryKey, declared.KeyOpt == ColumnKey:
			primaryKeyCount++
		}
	}
	for _, index := range definition.TableSpec.Indexes {
		if index.Info.Primary {
			primaryKeyCount++
		}
	}
	if primaryKeyCount > 1 {
		return mysql.NewSQLError(mysql.ERMultiplePriKey, mysql.SSClientError, "Multiple primary key defined")
	}
	return nil
}

// checkInsertedDefaults refuses DEFAULT(column) among the values of insert, unless insert lists that column at its position.
func checkInsertedDefaults(insert *sqlparser.Insert) error {
	rows, hasValues := insert.Rows.(*sqlparser.AliasedValues)
	if !hasValues {
		return nil
	}
	for _, row := range rows.Values {
		for index, inserted := range row {
			source, isDefault := inserted.(*sqlparser.Default)
			if isDefault && source.ColName != "" && (index >= len(insert.Columns) || !insert.Columns[index].EqualString(source.ColName)) {
				return errOtherDefault
			}
		}
	}
	return nil
}

// checkInsertedValues refuses each VALUES(column) of an upsert that names another table, or that the builder would resolve
// to a column of its subquery.
func checkInsertedValues(insert *sqlparser.Insert) error {
	var checkCalls func(root sqlparser.SQLNode, isNested bool) error
	checkCalls = func(root sqlparser.SQLNode, isNested bool) error {
		return sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
			if subquery, isSubquery := node.(*sqlparser.Subquery); isSubquery && !isNested {
				return false, checkCalls(subquery, true)
			} else if call, isCall := node.(*sqlparser.ValuesFuncExpr); !isCall {
				return true, nil
			} else if table := call.Name.Qualifier; !table.IsEmpty() && !strings.EqualFold(table.Name.String(), insert.Table.Name.String()) {
				return false, mysql.NewSQLError(mysql.ERBadFieldError, mysql.SSBadFieldError, "Unknown column '%s' in VALUES()", sqlparser.String(call.Name))
			} else if isNested {
				return false, NewUnsupportedError("VALUES() in a subquery", "write VALUES (...) AS new, and new.column")
			}
			return false, nil
		}, root)
	}
	return checkCalls(sqlparser.AssignmentExprs(insert.OnDup), false)
}
