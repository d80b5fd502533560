package expression

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	gmsexpression "github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	_ "github.com/dolthub/go-mysql-server/sql/variables" // defines the variables of a session

	"meshdb/internal/model/typing"
	"meshdb/internal/model/value"
)

// sessionSettings overrides every variable that an expression reads, since a new session otherwise
// inherits this node's SET GLOBAL.
var sessionSettings = map[string]any{
	"time_zone":                "+00:00",
	"sql_mode":                 sql.DefaultSqlMode,
	"character_set_client":     sql.Collation_Default.CharacterSet().Name(),
	"character_set_connection": sql.Collation_Default.CharacterSet().Name(),
	"character_set_results":    sql.Collation_Default.CharacterSet().Name(),
	"default_week_format":      0,
	"div_precision_increment":  4,
}

// contexts and queryRulesContexts hold idle *sql.Context values, which are costly to make and collect warnings.
var (
	contexts           = sync.Pool{New: func() any { return newContext(sql.NewBaseSession(), sql.Collation_Default) }}
	queryRulesContexts = sync.Pool{New: func() any {
		return newContext(typing.QueryRulesSession{Session: sql.NewBaseSession()}, typing.StoredCollation)
	}}
)

func newContext(session sql.Session, collation sql.CollationID) *sql.Context {
	ctx := sql.NewContext(context.Background(), sql.WithSession(session))
	for name, setting := range sessionSettings {
		if err := ctx.SetSessionVariable(ctx, name, setting); err != nil {
			panic(err)
		}
	}
	if err := ctx.SetSessionVariable(ctx, "collation_connection", collation.Name()); err != nil {
		panic(err)
	}
	return ctx
}

func (p *Program) acquireContext() *sql.Context { return p.contexts.Get().(*sql.Context) }

func (p *Program) releaseContext(ctx *sql.Context) {
	if ctx.WarningCount() > 0 {
		ctx.ClearWarnings()
	}
	ctx.Context = context.Background()
	p.contexts.Put(ctx)
}

// Program is a compiled deterministic expression. It is safe for concurrent use.
type Program struct {
	text                  string // with the references named by getInputName
	contexts              *sync.Pool
	canDivide             bool
	namesLegacyCollations bool
	hasLegacyYears        bool
	inputTypes            []*value.Type
	resultType            *value.Type
	// instances holds idle *instance values. Some go-mysql-server expressions, such as REGEXP, keep
	// state while they evaluate, so goroutines cannot share one.
	instances sync.Pool
}

type instance struct {
	root sql.Expression // nil until first used
	row  sql.Row        // the builder numbers columns from 1, so row[0] is unused
	// results caches a condition by its concatenated inputs. Most checks are on a status, a quantity or
	// another column with few distinct values.
	results map[string]bool
	// hasDividedByZero describes the last evaluation.
	hasDividedByZero bool
}

// These bound an instance's cache at about 50 KB.
const (
	maxCachedResultCount = 512
	maxCachedInputLength = 64
)

// programs maps an expression's text and types to its *Program.
var programs = newCache[*Program]()

func getInputName(index int) string { return "input_" + strconv.Itoa(index) }

func newProgram(template *Template, inputTypes []*value.Type, resultType *value.Type, isLegacy bool) *Program {
	names := make([]string, len(inputTypes))
	for i := range names {
		names[i] = getInputName(i)
	}
	program := &Program{text: template.Render(names), contexts: &contexts, inputTypes: inputTypes, resultType: resultType, namesLegacyCollations: isLegacy && !template.hasQueryRules}
	if template.hasQueryRules {
		program.contexts = &queryRulesContexts
	}
	return program
}

// Compile compiles a template whose references have inputTypes. resultType is nil for a condition. isLegacy gives version 1
// to an expression for which HasVersions is true.
func Compile(template *Template, inputTypes []*value.Type, resultType *value.Type, isLegacy bool) (*Program, error) {
	program := newProgram(template, inputTypes, resultType, isLegacy)
	cacheKey := fmt.Sprintf("%q %q %v %t %t", program.text, inputTypes, resultType, isLegacy, template.hasQueryRules)
	if cached, ok := programs.Get(cacheKey); ok {
		return cached, nil
	}
	program.hasLegacyYears = program.namesLegacyCollations && strings.Contains(strings.ToLower(cacheKey), "year") // as an input or a CAST
	program.canDivide = divisionPattern.MatchString(program.text)
	if err := program.validate(); err != nil {
		return nil, err
	}
	programs.Add(cacheKey, program)
	return program, nil
}

func (p *Program) validate() (err error) {
	defer convertPanic(&err)
	usesDates, err := checkFunctions(p.text)
	if err != nil {
		return err
	}
	ctx := p.acquireContext()
	defer p.releaseContext(ctx)
	return checkTimeConversions(ctx, p.build(ctx, nil), usesDates || p.resultType != nil && types.IsTime(p.resultType.GetSQLType()))
}

// build builds the expression as the generated column of a table of its inputs. It panics if
// the expression is invalid. visit, which can be nil, receives each part before that is aligned.
func (p *Program) build(ctx *sql.Context, visit func(*sql.Context, sql.Expression)) sql.Expression {
	if p.namesLegacyCollations {
		ctx = typing.WithLegacyCollations(ctx)
	}
	var columns sql.Schema
	for i, inputType := range p.inputTypes {
		columns = append(columns, &sql.Column{Name: getInputName(i), Type: inputType.GetOperandType(), Nullable: true})
	}
	result := &sql.Column{
		Name: "result", Type: types.Boolean, Nullable: true,
		Generated: sql.NewUnresolvedColumnDefaultValue("(" + p.text + "\n)"),
	}
	if p.resultType != nil {
		result.Type = p.resultType.GetOperandType()
	}
	overrides := sql.BuilderOverrides{Parser: typing.NewParser()}
	builder := planbuilder.NewBuilderForColumnDefaultResolution(ctx, sql.EngineOverrides{Builder: overrides})
	generated := builder.ResolveSchemaDefaults("", "", append(columns, result))[len(columns)].Generated
	root := sql.Expression(generated)
	if p.resultType == nil {
		root = generated.Expr
	} else if converted := typing.ConvertStoredResult(ctx, generated.Expr, result.Type); converted != nil {
		generated.Expr = converted
	}
	if p.resultType != nil && types.IsJSON(result.Type) {
		generated.Expr = typing.AddJSONParser(generated.Expr)
	}
	floatColumns := typing.FloatColumns{GetScale: p.getFloatScale, IsStored: func(*gmsexpression.GetField) bool { return true }}
	aligned, _, err := transform.Expr(ctx, root, func(ctx *sql.Context, part sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if visit != nil {
			visit(ctx, part)
		}
		part, _, err := typing.Align(ctx, cmp.Or(typing.ApplyFloatScales(ctx, part, floatColumns), part))
		return part, transform.NewTree, err
	})
	if err != nil {
		panic(err)
	}
	cancellable, _, err := transform.Expr(ctx, aligned, func(_ *sql.Context, part sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		return typing.MakeCancellable(part), transform.NewTree, nil
	})
	if err != nil {
		panic(err)
	}
	return cancellable
}

// getFloatScale is a typing.FloatScaleFunc.
func (p *Program) getFloatScale(operand sql.Expression) int {
	if field, isField := operand.(*gmsexpression.GetField); isField {
		return p.inputTypes[field.Index()-1].GetFloatScale()
	}
	return value.UnfixedScale
}

// takeInstance returns an instance for the caller's sole use, to be put back in p.instances.
func (p *Program) takeInstance() *instance {
	if idle, ok := p.instances.Get().(*instance); ok {
		return idle
	}
	return &instance{results: map[string]bool{}}
}

// evaluate decodes only the values that the expression refers to: reference i is values[positions[i]].
// Its result is meaningless if cancellation has ended.
func (p *Program) evaluate(cancellation context.Context, state *instance, values []value.Value, positions []int) (result any, err error) {
	defer convertPanic(&err)
	ctx := p.acquireContext()
	defer p.releaseContext(ctx)
	if ctx.Context = cancellation; p.hasLegacyYears {
		ctx.Context = typing.WithLegacyYears(cancellation)
	}
	if state.root == nil {
		state.root, state.row = p.build(ctx, nil), make(sql.Row, 1+len(p.inputTypes))
	}
	for i, position := range positions {
		if state.row[1+i], err = p.inputTypes[i].Decode(values[position]); err != nil {
			return nil, err
		}
	}
	// An expression that fails or panics is discarded, in case it remembers the failure.
	root := state.root
	state.root = nil
	result, err = root.Eval(ctx, state.row)
	state.hasDividedByZero = p.canDivide && ctx.WarningCount() > 0 &&
		slices.ContainsFunc(ctx.Warnings(), func(warning *sql.Warning) bool { return warning.Code == gmsexpression.ERDivisionByZero })
	if err != nil {
		return nil, err
	}
	state.root = root
	if p.resultType == nil && result != nil {
		return sql.ConvertToBool(ctx, result)
	}
	return result, nil
}

// IsSatisfied reports whether a condition is true or NULL, as CHECK requires. An error is a failure.
// The caller must discard the result if ctx has ended.
func (p *Program) IsSatisfied(ctx context.Context, values []value.Value, positions []int) bool {
	state := p.takeInstance()
	defer p.instances.Put(state)
	var storage [maxCachedInputLength]byte
	inputs := storage[:0]
	for _, position := range positions {
		inputs = append(inputs, values[position]...)
	}
	isSatisfied, isCached := state.results[string(inputs)]
	if !isCached {
		result, err := p.evaluate(ctx, state, values, positions)
		isSatisfied = err == nil && result != false
		if len(inputs) <= maxCachedInputLength && len(state.results) < maxCachedResultCount && ctx.Err() == nil {
			state.results[string(inputs)] = isSatisfied
		}
	}
	return isSatisfied
}

// DividesByZero reports whether an evaluation does, which makes the quotient NULL.
func (p *Program) DividesByZero(values []value.Value, positions []int) bool {
	if !p.canDivide {
		return false
	}
	state := p.takeInstance()
	defer p.instances.Put(state)
	_, _ = p.evaluate(context.Background(), state, values, positions) // IsSatisfied reports an error
	return state.hasDividedByZero
}

var divisionPattern = regexp.MustCompile(`(?i)[/%]|\b(div|mod)\b`)

// Compute returns the expression's value in its result type. The caller must discard it if ctx has ended.
func (p *Program) Compute(ctx context.Context, values []value.Value, positions []int) (value.Value, error) {
	state := p.takeInstance()
	defer p.instances.Put(state)
	result, err := p.evaluate(ctx, state, values, positions)
	if err != nil {
		return nil, err
	}
	return p.resultType.Encode(result)
}
