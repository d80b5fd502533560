package routine

import (
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
)

// This file raises and handles conditions.

// The classes of SQLSTATE, which are its first two characters. Any other is that of an exception.
const warningClass, notFoundClass = "01", "02"

// Without a handler, errNoRowFetched is an error and errNoRowSelected a warning.
var (
	errNoRowFetched     = mysql.NewSQLError(1329, "02000", "No data - zero rows fetched, selected, or processed")
	errNoRowSelected    = new(*errNoRowFetched)
	errHandlerNotActive = mysql.NewSQLError(1645, "0K000", "RESIGNAL when handler not active")
)

var statePattern = regexp.MustCompile(`^[0-9A-Z]{5}$`)

func (s scope) checkState(state string) {
	if !statePattern.MatchString(state) || strings.HasPrefix(state, "00") {
		s.recordError(mysql.NewSQLError(1407, "42000", "Bad SQLSTATE: '%s'", state))
	}
}

func (s scope) declareCondition(declared *sqlparser.DeclareCondition) {
	if declared.MysqlErrorCode == nil {
		s.checkState(declared.SqlStateValue)
	}
	s.recordError(s.conditions.addName(declared.Name, declared, sql.ErrDeclareConditionDuplicate))
}

func (s scope) findCondition(name string) *sqlparser.DeclareCondition {
	found := s.conditions.findName(name)
	if found == nil {
		s.recordError(sql.ErrDeclareConditionNotFound.New(name))
	}
	return cmp.Or(found, &sqlparser.DeclareCondition{})
}

// conditionKey is an error number, a SQLSTATE or a class of those. Its other fields are zero.
type conditionKey struct {
	number int
	state  string
	class  sqlparser.DeclareHandlerConditionValue
}

// listConditionKeys returns the keys of condition, the most specific first.
func listConditionKeys(condition *mysql.SQLError) []conditionKey {
	class := sqlparser.DeclareHandlerCondition_SqlException
	if strings.HasPrefix(condition.State, warningClass) {
		class = sqlparser.DeclareHandlerCondition_SqlWarning
	} else if strings.HasPrefix(condition.State, notFoundClass) {
		class = sqlparser.DeclareHandlerCondition_NotFound
	}
	return []conditionKey{{number: condition.Num}, {state: condition.State}, {class: class}}
}

type handler struct {
	key  conditionKey
	body step
}

// handlerList holds the handlers of one block.
type handlerList struct {
	declared  []handler
	enclosing *handlerList
}

// compileHandlers returns a handler for each condition of declared, which is in block.
func (s scope) compileHandlers(declared *sqlparser.DeclareHandler, block *label) (handlers []handler) {
	s.HasHandlers = true
	s.labels = nil // a handler cannot leave its body
	body := s.compileStatement(declared.Statement)
	if declared.Action == sqlparser.DeclareHandlerAction_Exit {
		body = joinSteps([]step{body, newFailure(block.errLeave)})
	} else if declared.Action != sqlparser.DeclareHandlerAction_Continue {
		s.recordError(backend.NewUnsupportedError("an UNDO handler", "use an EXIT handler with ROLLBACK"))
	}
	for _, listed := range declared.ConditionValues {
		if listed.ValueType == sqlparser.DeclareHandlerCondition_ConditionName {
			named := s.findCondition(listed.String)
			listed.MysqlErrorCode, listed.String = named.MysqlErrorCode, named.SqlStateValue
		}
		var key conditionKey
		switch {
		case listed.MysqlErrorCode != nil:
			key.number, _ = strconv.Atoi(string(listed.MysqlErrorCode.Val)) // no error has a number that is out of range
		case listed.String != "":
			key.state = listed.String
		case listed.ValueType == sqlparser.DeclareHandlerCondition_SqlWarning:
			s.recordError(backend.NewUnsupportedError("a handler for SQLWARNING", "handle SQLEXCEPTION under a strict sql_mode"))
		default:
			key.class = listed.ValueType
		}
		handlers = append(handlers, handler{key, body})
	}
	return handlers
}

// addHandlers returns simple, a step without others inside it, under the handlers of the scope.
func (s scope) addHandlers(simple step) step {
	return func(running *execution) error {
		if err := simple(running); err != nil {
			return s.handlers.handleError(running, err)
		}
		return nil
	}
}

// handleError returns nil if the program continues after the statement that has failed with err. l can be nil.
func (l *handlerList) handleError(running *execution, err error) error {
	condition := running.runner.GetCondition(err)
	if condition == nil || running.ctx.Err() != nil {
		return err
	}
	for ; l != nil; l = l.enclosing {
		for _, key := range listConditionKeys(condition) {
			if index := slices.IndexFunc(l.declared, func(candidate handler) bool { return candidate.key == key }); index >= 0 {
				return running.runHandler(l.declared[index].body, condition)
			}
		}
	}
	if errors.Is(err, errNoRowSelected) || strings.HasPrefix(condition.State, warningClass) {
		running.ctx.Warn(condition.Num, "%s", condition.Message)
		return nil
	}
	return condition
}

func (e *execution) runHandler(body step, condition *mysql.SQLError) error {
	enclosing := e.handledErr
	defer func() { e.handledErr = enclosing }()
	e.handledErr = condition
	return body(e)
}

// newSignal returns the condition that SIGNAL raises for state by default.
func newSignal(state string) *mysql.SQLError {
	switch {
	case strings.HasPrefix(state, warningClass):
		return mysql.NewSQLError(1642, state, "Unhandled user-defined warning condition")
	case strings.HasPrefix(state, notFoundClass):
		return mysql.NewSQLError(1643, state, "Unhandled user-defined not found condition")
	default:
		return mysql.NewSQLError(1644, state, "Unhandled user-defined exception condition")
	}
}

// compileSignal compiles SIGNAL or RESIGNAL. Of their items, only the message and the error number reach a client.
func (s scope) compileSignal(signal *sqlparser.Signal, isResignal bool) step {
	state := signal.SqlStateValue
	if signal.ConditionName != "" {
		if state = s.findCondition(signal.ConditionName).SqlStateValue; state == "" {
			s.recordError(backend.NewUnsupportedError("SIGNAL of a condition for an error number", "declare it for a SQLSTATE"))
		}
	}
	if state != "" || !isResignal {
		s.checkState(state)
	}
	message, number := &variable{ValueType: types.Text}, &variable{ValueType: types.Uint16}
	items := map[sqlparser.SignalConditionItemName]*variable{
		sqlparser.SignalConditionItemName_MessageText: message, sqlparser.SignalConditionItemName_MysqlErrno: number,
	}
	var steps []step
	for _, item := range signal.Info {
		if assigned := items[item.ConditionItemName]; assigned != nil {
			steps = append(steps, newAssignment(s.bindExpression(item.Value), assigned))
		}
	}
	return joinSteps(append(steps, func(running *execution) error {
		raised := newSignal(state)
		switch {
		case !isResignal:
		case running.handledErr == nil:
			return errHandlerNotActive
		case state == "":
			*raised = *running.handledErr
		default:
			raised.Message = running.handledErr.Message
		}
		if text, isSet := message.Value.(string); isSet {
			raised.Message = text
		}
		if given, _ := number.Value.(uint16); given != 0 {
			raised.Num = int(given)
		}
		return raised
	}))
}
