package routine

import (
	"cmp"
	"errors"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/typing"
)

var errCaseNotFound = mysql.NewSQLError(1339, "20000", "Case not found for CASE statement")

// label is a block or loop. LEAVE and ITERATE return its errors, which end each step up to it. A block has no errIterate.
type label struct{ errLeave, errIterate error }

// addLabel takes an empty name for a block or loop without one.
func (s *scope) addLabel(name string) *label {
	if name != "" && s.labels.findName(name) != nil {
		s.recordError(sql.ErrLoopRedefinition.New(name))
	}
	added := &label{errLeave: errors.New("LEAVE " + name)}
	s.labels = &namespace[label]{map[string]*label{strings.ToLower(name): added}, s.labels}
	return added
}

func (s scope) compileStatement(tree sqlparser.Statement) step {
	switch tree := tree.(type) {
	case *sqlparser.BeginEndBlock:
		return s.compileBlock(tree)
	case *sqlparser.IfStatement:
		var cases []sqlparser.CaseStatementCase
		for _, branch := range tree.Conditions {
			cases = append(cases, sqlparser.CaseStatementCase{Case: branch.Expr, Statements: branch.Statements})
		}
		return s.compileCases(nil, cases, s.compileStatements(tree.Else))
	case *sqlparser.CaseStatement:
		if tree.Else == nil {
			return s.compileCases(tree.Expr, tree.Cases, s.addHandlers(newFailure(errCaseNotFound)))
		}
		return s.compileCases(tree.Expr, tree.Cases, s.compileStatements(tree.Else))
	case *sqlparser.Loop:
		return s.compileLoop(tree.Label, nil, tree.Statements, nil)
	case *sqlparser.While:
		return s.compileLoop(tree.Label, tree.Condition, tree.Statements, nil)
	case *sqlparser.Repeat:
		return s.compileLoop(tree.Label, nil, tree.Statements, tree.Condition)
	case *sqlparser.Return:
		return s.compileReturn(tree)
	case *sqlparser.Leave:
		return s.compileJump("LEAVE", tree.Label, cmp.Or(s.labels.findName(tree.Label), &label{}).errLeave)
	case *sqlparser.Iterate:
		return s.compileJump("ITERATE", tree.Label, cmp.Or(s.labels.findName(tree.Label), &label{}).errIterate)
	default:
		return s.addHandlers(s.compileSimpleStatement(tree))
	}
}

func (s scope) compileStatements(trees sqlparser.Statements) step {
	var steps []step
	for _, tree := range trees {
		steps = append(steps, s.compileStatement(tree))
	}
	return joinSteps(steps)
}

func joinSteps(steps []step) step {
	return func(running *execution) error {
		for _, next := range steps {
			if err := next(running); err != nil {
				return err
			}
		}
		return nil
	}
}

func newFailure(err error) step { return func(*execution) error { return err } }

func (s scope) compileJump(keyword, labelName string, errJump error) step {
	if errJump == nil {
		s.recordError(sql.ErrLoopLabelNotFound.New(keyword, labelName))
	}
	return newFailure(errJump)
}

// endAtLeave returns body as the statement that has the label.
func (l *label) endAtLeave(body step) step {
	return func(running *execution) error {
		if err := body(running); !errors.Is(err, l.errLeave) {
			return err
		}
		return nil
	}
}

func (s scope) compileBlock(block *sqlparser.BeginEndBlock) step {
	s = s.openBlock()
	own := s.addLabel(block.Label)
	handlers := &handlerList{enclosing: s.handlers} // they do not cover the declarations
	var steps []step
	var cursors []*cursor
	statements := block.Statements
	for ; len(statements) > 0; statements = statements[1:] {
		declaration, isDeclaration := statements[0].(*sqlparser.Declare)
		if !isDeclaration {
			break
		}
		switch {
		case declaration.Handler == nil && (len(handlers.declared) > 0 || declaration.Cursor == nil && len(s.cursors.declared) > 0):
			s.recordError(errMisplacedDeclaration)
		case declaration.Variables != nil:
			steps = append(steps, s.addHandlers(s.compileVariables(declaration.Variables)))
		case declaration.Cursor != nil:
			cursors = append(cursors, s.declareCursor(declaration.Cursor))
		case declaration.Condition != nil:
			s.declareCondition(declaration.Condition)
		default:
			handlers.declared = append(handlers.declared, s.compileHandlers(declaration.Handler, own)...)
		}
	}
	s.handlers = handlers
	return releaseCursorsAfter(own.endAtLeave(joinSteps(append(steps, s.compileStatements(statements)))), cursors)
}

func (s scope) compileCases(operand sqlparser.Expr, cases []sqlparser.CaseStatementCase, otherwise step) step {
	var tests []sqlparser.Expr
	var branches []step
	for _, listed := range cases {
		tests, branches = append(tests, listed.Case), append(branches, s.compileStatements(listed.Statements))
	}
	return s.compileChoice(operand, tests, append(branches, otherwise)...)
}

// compileChoice runs the branch of the first of tests that equals operand, or that is true if operand is nil. branches has
// one more, which runs if there is no such test.
func (s scope) compileChoice(operand sqlparser.Expr, tests []sqlparser.Expr, branches ...step) step {
	formatIndex := func(index int) sqlparser.Expr { return sqlparser.NewIntVal([]byte(strconv.Itoa(index))) }
	choice := &sqlparser.CaseExpr{Expr: operand, Else: formatIndex(len(tests))}
	for index, test := range tests {
		choice.Whens = append(choice.Whens, &sqlparser.When{Cond: test, Val: formatIndex(index)})
	}
	query := s.bindExpression(choice)
	return func(running *execution) error {
		result, err := running.evaluateQuery(query)
		if err != nil {
			return s.handlers.handleError(running, err)
		}
		index, _ := typing.GetInteger(result.Rows[0][0])
		return branches[index](running)
	}
}

// compileLoop takes nil for a condition that the loop lacks.
func (s scope) compileLoop(labelName string, whileCondition sqlparser.Expr, statements sqlparser.Statements, untilCondition sqlparser.Expr) step {
	own := s.addLabel(labelName)
	own.errIterate = errors.New("ITERATE " + labelName)
	body, leave := s.compileStatements(statements), newFailure(own.errLeave)
	if whileCondition != nil {
		body = s.compileChoice(nil, []sqlparser.Expr{whileCondition}, body, leave)
	} else if untilCondition != nil {
		body = joinSteps([]step{body, s.compileChoice(nil, []sqlparser.Expr{untilCondition}, leave, joinSteps(nil))})
	}
	return own.endAtLeave(func(running *execution) error {
		for running.ctx.Err() == nil {
			if err := body(running); err != nil && !errors.Is(err, own.errIterate) {
				return err
			}
		}
		return running.ctx.Err()
	})
}
