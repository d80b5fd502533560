package planner

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/typing"
	"meshdb/internal/sql/backend"
)

// checkAssignmentRanges makes an assignment of a number that is out of its column's range an error, as it is
// in INSERT, or a warning under IGNORE. go-mysql-server stores the nearest limit instead, without a warning.
func checkAssignmentRanges(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		ignoresErrors := false
		switch node := node.(type) {
		case *plan.UpdateSource:
			ignoresErrors = node.Ignore
		case *plan.InsertInto:
			if ignoresErrors = node.Ignore; !node.OnDupExprs.HasUpdates() {
				return node, transform.SameTree, nil
			}
		case *plan.Set:
		default:
			return node, transform.SameTree, nil
		}
		if ignoresErrors {
			_, isUpsert := node.(*plan.InsertInto)
			return transform.OneNodeExpressions(ctx, node, func(ctx *sql.Context, part sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
				return assignNearestValue(ctx, part, isUpsert)
			})
		}
		identity := transform.SameTree
		if upsert, isUpsert := node.(*plan.InsertInto); isUpsert {
			node, identity = addNullChecks(ctx, upsert)
		}
		checked, rangeIdentity, err := transform.OneNodeExpressions(ctx, node, addRangeCheck)
		return checked, identity && rangeIdentity, err
	})
}

// addNullChecks covers each assignment to a NOT NULL column that upsert assigns again. The write checks only the last value.
func addNullChecks(ctx *sql.Context, upsert *plan.InsertInto) (sql.Node, transform.TreeIdentity) {
	assignments, identity := slices.Clone(upsert.OnDupExprs.ExplicitUpdateExprs()), transform.SameTree
	var laterNames []string
	for index, assignment := range slices.Backward(assignments) {
		if column, isColumn := assignment.Children()[0].(*expression.GetField); isColumn && !column.IsNullable(ctx) {
			name := strings.ToLower(column.Name())
			if slices.Contains(laterNames, name) {
				assignments[index], identity = expression.NewSetField(column, &nullCheck{assignment.Children()[1], column.Name()}), transform.NewTree
			}
			laterNames = append(laterNames, name)
		}
	}
	if identity == transform.NewTree {
		upsert = new(*upsert)
		upsert.OnDupExprs = plan.NewUpdateExprs(slices.Concat(assignments, upsert.OnDupExprs.DerivedUpdateExprs()), len(assignments))
	}
	return upsert, identity
}

// nullCheck refuses NULL in strict mode, unless a trigger can replace it.
type nullCheck struct {
	sql.Expression
	columnName string
}

func (c *nullCheck) Children() []sql.Expression { return []sql.Expression{c.Expression} }

func (c *nullCheck) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &nullCheck{children[0], c.columnName}, nil
}

func (c *nullCheck) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	assigned, err := c.Expression.Eval(ctx, row)
	if assigned == nil && err == nil && sql.LoadSqlMode(ctx).Strict() && !backend.HasTriggers(ctx) {
		err = sql.ErrInsertIntoNonNullableProvidedNull.New(c.columnName)
	}
	return assigned, err
}

func assignNearestValue(ctx *sql.Context, candidate sql.Expression, isUpsert bool) (sql.Expression, transform.TreeIdentity, error) {
	if assignment, ok := candidate.(*expression.SetField); ok {
		if nearest := useNearestValue(assignment.RightChild, assignment.LeftChild.Type(ctx)); nearest != nil {
			assignment = expression.NewSetField(assignment.LeftChild, nearest).(*expression.SetField)
		}
		return ignoringAssignment{assignment, isUpsert && !assignment.LeftChild.IsNullable(ctx)}, transform.NewTree, nil
	}
	return candidate, transform.SameTree, nil
}

func addRangeCheck(ctx *sql.Context, candidate sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	if assignment, ok := candidate.(*expression.SetField); ok {
		column, isColumn := assignment.LeftChild.(*expression.GetField)
		if _, isChecked := assignment.RightChild.(*rangeCheck); isColumn && !isChecked {
			if typing.IsNumeric(column.Type(ctx)) || isSingleByteText(column.Type(ctx)) {
				return expression.NewSetField(column, &rangeCheck{assignment.RightChild, column.Type(ctx)}), transform.NewTree, nil
			}
		}
	}
	return candidate, transform.SameTree, nil
}

// rangeCheck converts a value to columnType, and fails if it is out of range or a blank number.
type rangeCheck struct {
	sql.Expression
	columnType sql.Type
}

func (c *rangeCheck) Children() []sql.Expression { return []sql.Expression{c.Expression} }

func (c *rangeCheck) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &rangeCheck{children[0], c.columnType}, nil
}

func (c *rangeCheck) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	assigned, err := c.Expression.Eval(ctx, row)
	if err != nil || assigned == nil {
		return nil, err
	}
	if text, isText := assigned.(string); isText && strings.TrimSpace(text) == "" && typing.IsNumeric(c.columnType) && sql.LoadSqlMode(ctx).Strict() {
		return nil, sql.ErrInvalidValue.New(text, c.columnType)
	}
	if labels, isEnum := c.columnType.(sql.EnumType); isEnum && assigned == "" && labels.IndexOf("") < 0 && !sql.LoadSqlMode(ctx).Strict() {
		return uint16(0), nil // the error value, which a dump writes as empty text
	}
	if err := checkSingleByteLength(assigned, c.columnType); err != nil {
		return nil, err
	}
	roundingType, isRounding := c.columnType.(sql.RoundingNumberType)
	if !isRounding { // its own conversion checks the range
		converted, _, err := c.columnType.Convert(ctx, assigned)
		return converted, err
	}
	converted, inRange, err := roundingType.ConvertRound(ctx, assigned)
	switch {
	case sql.ErrTruncatedIncorrect.Is(err):
		err = sql.ErrInvalidValue.New(assigned, c.columnType)
	case err == nil && inRange != sql.InRange:
		err = sql.ErrValueOutOfRange.New(assigned, c.columnType)
	}
	return converted, err
}

// ConvertAssignedValue returns assigned, a value of type source, as a column of type target would store it.
func ConvertAssignedValue(ctx *sql.Context, assigned any, source, target sql.Type) (any, error) {
	converted := typing.NewAssignedConstant(assigned, source)
	if converted = cmp.Or(typing.ConvertAssigned(ctx, converted, target), converted); types.IsJSON(target) {
		converted = typing.AddJSONParser(converted)
	}
	return (&rangeCheck{converted, target}).Eval(ctx, nil)
}

// convertInsertedValues applies convertInsertedValue to the source of an INSERT.
func convertInsertedValues(
	ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, _ *sql.QueryFlags,
) (sql.Node, transform.TreeIdentity, error) {
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		insert, isInsert := node.(*plan.InsertInto)
		if !isInsert {
			return node, transform.SameTree, nil
		}
		source, identity, err := rewriteColumnProjection(ctx, insert.Source, func(project *plan.Project) (sql.Node, transform.TreeIdentity, error) {
			return convertSourceColumns(ctx, insert, project)
		})
		if err != nil || identity == transform.SameTree {
			return node, transform.SameTree, err
		}
		return insert.WithSource(source), identity, nil
	})
}

// rewriteColumnProjection rewrites the projection that gives the source of an INSERT the columns of its table.
func rewriteColumnProjection(
	ctx *sql.Context, source sql.Node, rewrite func(*plan.Project) (sql.Node, transform.TreeIdentity, error),
) (sql.Node, transform.TreeIdentity, error) {
	if project, isProject := source.(*plan.Project); isProject {
		return rewrite(project)
	}
	return source, transform.SameTree, nil
}

// convertSourceColumns finds the type of each value below project, whose fields have the types of the table.
func convertSourceColumns(ctx *sql.Context, insert *plan.InsertInto, project *plan.Project) (sql.Node, transform.TreeIdentity, error) {
	projections, identity := slices.Clone(project.Projections), transform.SameTree
	for position, projection := range projections {
		if declared, isDefault := projection.(*sql.ColumnDefaultValue); isDefault && !declared.IsLiteral() { // added after alignOperands
			collated, collationIdentity, err := typing.ApplyStoredCollation(ctx, declared)
			if err != nil {
				return nil, identity, err
			}
			aligned, defaultIdentity, err := alignDefault(ctx, insert, collated)
			if err != nil {
				return nil, identity, err
			}
			projections[position], identity = aligned, identity && collationIdentity && defaultIdentity
		}
		if implicit := getImplicitDefault(ctx, projection, insert.Destination.Schema(ctx)[position]); implicit != nil {
			projections[position], identity = implicit, transform.NewTree
		}
		key, isKey := projection.(*expression.AutoIncrement)
		if isKey {
			projection = key.Child
		}
		field, isField := projection.(*expression.GetField)
		if !isField {
			continue
		}
		sourcePosition := position
		if len(insert.ColumnNames) > 0 {
			sourcePosition = slices.IndexFunc(insert.ColumnNames, func(name string) bool { return strings.EqualFold(name, field.Name()) })
		}
		converted := convertSourceColumn(ctx, insert, project.Child, sourcePosition, field)
		if isKey { // the library would generate a key in place of a value that it cannot convert
			checked := *key
			checked.Child = &rangeCheck{cmp.Or(converted, projection), field.Type(ctx)}
			converted = &checked
		}
		if converted != nil {
			projections[position], identity = converted, transform.NewTree
		}
	}
	for position, column := range insert.Destination.Schema(ctx) {
		if declared, isDefault := projections[position].(*sql.ColumnDefaultValue); insert.Ignore && types.IsJSON(column.Type) && !column.Nullable && declared == nil {
			if isDefault {
				projections[position] = expression.NewLiteral(nil, column.Type)
			}
			projections[position], identity = &nullSubstitution{typing.AddJSONParser(projections[position]), column}, transform.NewTree // the library's zero of JSON is NULL
		}
	}
	if identity == transform.SameTree {
		return project, identity, nil
	}
	rewritten, err := project.WithExpressions(ctx, projections...)
	return rewritten, identity, err
}

// convertSourceColumn converts the column at position of source for field. It returns the replacement of field, or nil.
func convertSourceColumn(ctx *sql.Context, insert *plan.InsertInto, source sql.Node, position int, field *expression.GetField) sql.Expression {
	values, isValues := source.(*plan.Values)
	if !isValues {
		if literal := typing.FindSelectedHexadecimal(source, position); literal != nil {
			return convertInsertedValue(ctx, insert, literal, field.Type(ctx))
		}
		return convertInsertedValue(ctx, insert, typing.RetypeField(ctx, field, source.Schema(ctx)[position].Type), field.Type(ctx))
	}
	for _, tuple := range values.ExpressionTuples { // the plan owns them, and converting twice changes nothing
		if converted := convertInsertedValue(ctx, insert, tuple[position], field.Type(ctx)); converted != nil {
			tuple[position] = converted
		}
	}
	return nil
}

// convertInsertedValue returns nil if go-mysql-server converts inserted to columnType as MySQL does.
func convertInsertedValue(ctx *sql.Context, insert *plan.InsertInto, inserted sql.Expression, columnType sql.Type) sql.Expression {
	switch typed := inserted.(type) {
	case *rangeCheck, *nearestValue, *expression.Wrapper: // the last is DEFAULT, which the library finds by this type
		return nil
	case *valueRecorder:
		if recorded := typed.Expression; typing.IsLiteral(recorded) && types.LongBlob.Equals(recorded.Type(ctx)) { // 0x41 is a number only as a literal
			converted := convertInsertedValue(ctx, insert, recorded, columnType)
			return &valueRecorder{cmp.Or(converted, recorded), typed.recorded}
		}
	}
	if insert.Ignore {
		converted := typing.ConvertAssigned(ctx, inserted, columnType)
		return cmp.Or(useNearestValue(cmp.Or(converted, inserted), columnType), converted)
	}
	acceptsEnumError := types.IsEnum(columnType) && !sql.LoadSqlMode(ctx).Strict()
	if (typing.IsNumeric(columnType) || isSingleByteText(columnType) || acceptsEnumError) && types.IsTextOnly(inserted.Type(ctx)) {
		return &rangeCheck{cmp.Or(typing.ConvertAssigned(ctx, inserted, columnType), inserted), columnType}
	}
	return typing.ConvertAssigned(ctx, inserted, columnType)
}

// getImplicitDefault returns the zero of column if a statement outside strict mode omits it, and it has no default and
// cannot be NULL. Otherwise it returns nil.
func getImplicitDefault(ctx *sql.Context, projection sql.Expression, column *sql.Column) sql.Expression {
	if declared, isOmitted := projection.(*sql.ColumnDefaultValue); !isOmitted || declared != nil || column.Nullable || sql.LoadSqlMode(ctx).Strict() {
		return nil
	}
	ctx.Warn(warningNoDefault, "Field '%s' doesn't have a default value", column.Name)
	if types.IsEnum(column.Type) { // the library takes its first label
		return nil
	}
	return expression.NewLiteral(getZero(column.Type), column.Type)
}
