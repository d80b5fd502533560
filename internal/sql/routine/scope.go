package routine

import (
	"strings"

	"meshdb/internal/sql/backend"

	"github.com/dolthub/vitess/go/vt/sqlparser"
	errorkinds "gopkg.in/src-d/go-errors.v1"
)

// namespace holds what one block declares. Names ignore case, and hide those of the enclosing blocks.
type namespace[T any] struct {
	declared  map[string]*T
	enclosing *namespace[T]
}

func newNamespace[T any](enclosing *namespace[T]) *namespace[T] {
	return &namespace[T]{map[string]*T{}, enclosing}
}

func (n *namespace[T]) addName(name string, declared *T, duplicateKind *errorkinds.Kind) error {
	if n.declared[strings.ToLower(name)] != nil {
		return duplicateKind.New(name)
	}
	n.declared[strings.ToLower(name)] = declared
	return nil
}

// findName returns nil if name is not declared.
func (n *namespace[T]) findName(name string) *T {
	for ; n != nil; n = n.enclosing {
		if found := n.declared[strings.ToLower(name)]; found != nil {
			return found
		}
	}
	return nil
}

// scope is what a statement of a Program can refer to.
type scope struct {
	*Program
	variables  *namespace[variable]
	cursors    *namespace[cursor]
	conditions *namespace[sqlparser.DeclareCondition]
	labels     *namespace[label]
	handlers   *handlerList
}

func newScope(program *Program) scope {
	program.VariableInputs = map[sqlparser.Statement]backend.VariableInputs{}
	return scope{Program: program}.openBlock()
}

func (s scope) openBlock() scope {
	s.variables, s.cursors, s.conditions = newNamespace(s.variables), newNamespace(s.cursors), newNamespace(s.conditions)
	return s
}
