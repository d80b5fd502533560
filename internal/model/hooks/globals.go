package hooks

import (
	"io"
	"slices"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/go-mysql-server/sql/variables"
	vitesslog "github.com/dolthub/vitess/go/vt/log"
	"github.com/sirupsen/logrus"
)

// This file changes process-wide state. Its functions are not synchronized, and are for a package's init.

// DiscardLogs silences both libraries, which log SQL text.
func DiscardLogs() {
	logrus.SetOutput(io.Discard)
	logrus.SetLevel(logrus.PanicLevel)
	discard, discardFormatted := func(...any) {}, func(string, ...any) {}
	vitesslog.Info, vitesslog.Warning, vitesslog.Error = discard, discard, discard
	vitesslog.Infof, vitesslog.Warningf, vitesslog.Errorf = discardFormatted, discardFormatted, discardFormatted
}

// SetDefaultParser sets the parser of the stored statements that the library reads without an analyzer.
func SetDefaultParser(parser sql.Parser) { sql.DefaultMySQLParser = parser }

// AddFunctions adds or replaces built-in functions in every later registry, including those that bind defaults.
func AddFunctions(added ...sql.Function) {
	function.BuiltIns = append(slices.DeleteFunc(function.BuiltIns, func(builtIn sql.Function) bool {
		return slices.ContainsFunc(added, func(other sql.Function) bool { return other.FunctionName() == builtIn.FunctionName() })
	}), added...)
}

// WrapFunctions gives each built-in function the constructor that wrap returns for it, unless that is nil.
func WrapFunctions(wrap func(builtIn sql.Function) sql.CreateFuncNArgs) {
	for index, builtIn := range function.BuiltIns {
		if construct := wrap(builtIn); construct != nil {
			function.BuiltIns[index] = sql.FunctionN{Name: builtIn.FunctionName(), Fn: construct}
		}
	}
}

// InitializeVariables creates the status variables, adds system variables, and sets the initial values of others.
func InitializeVariables(added []sql.SystemVariable, initialValues map[string]any) {
	variables.InitStatusVariables()
	sql.SystemVariables.AddSystemVariables(added)
	if err := sql.SystemVariables.AssignValues(initialValues); err != nil {
		panic(err)
	}
	for name := range initialValues {
		_, findVariable(name).Default, _ = sql.SystemVariables.GetGlobal(name)
	}
}

// SetVariableValidator makes each assignment of the system variable name fail with the error of validate.
func SetVariableValidator(name string, validate func(*sql.Context, sql.SystemVariableScope, sql.SystemVarValue) error) {
	findVariable(name).NotifyChanged = validate
}

// AddSetMembers lets a system variable of a SET type have further members.
func AddSetMembers(name string, members ...string) {
	variable := findVariable(name)
	declared := variable.Type.(interface{ UnderlyingType() sql.Type }).UnderlyingType().(sql.SetType)
	variable.Type = types.NewSystemSetType(name, declared.Collation(), slices.Concat(declared.Values(), members)...)
}

func findVariable(name string) *sql.MysqlSystemVariable {
	variable, _, _ := sql.SystemVariables.GetGlobal(name)
	return variable.(*sql.MysqlSystemVariable)
}

// IsBuiltInFunction reports whether the library has a function with the lowercase name. It must not be called from an init.
func IsBuiltInFunction(name string) bool { return getBuiltInNames()[name] }

var getBuiltInNames = sync.OnceValue(func() map[string]bool {
	names := map[string]bool{"name_const": true, "icu_version": true, "version": true} // the plan builder and the engine add them
	for _, builtIn := range slices.Concat(function.BuiltIns, function.GetLockingFuncs(nil, nil)) {
		names[builtIn.FunctionName()] = true
	}
	return names
})
