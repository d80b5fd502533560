package hooks

import (
	"bufio"
	"fmt"
	"reflect"
	"runtime"
	"strings"
	_ "unsafe" // for go:linkname

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
)

// This file reaches what the libraries do not export.

// findField returns the address of a field of the struct that owner points to. It panics unless the field has the type T.
func findField[T any](owner any, name string) *T {
	field := reflect.ValueOf(owner).Elem().FieldByName(name)
	if !field.IsValid() || field.Type() != reflect.TypeFor[T]() {
		panic(fmt.Sprintf("%T has no field %s of type %v", owner, name, reflect.TypeFor[T]()))
	}
	return (*T)(field.Addr().UnsafePointer())
}

// TakeSequenceNumber returns the number of the next packet of connection, which the caller writes itself.
func TakeSequenceNumber(connection *mysql.Conn) uint8 {
	sequence := findField[uint8](connection, "sequence")
	*sequence++
	return *sequence - 1
}

// GetReadBuffer returns the buffer through which connection reads every packet.
func GetReadBuffer(connection *mysql.Conn) *bufio.Reader {
	return *findField[*bufio.Reader](connection, "bufferedReader")
}

// FlushWrites makes the next packet of connection the start of its next write.
func FlushWrites(connection *mysql.Conn) error {
	if buffer := *findField[*bufio.Writer](connection, "bufferedWriter"); buffer != nil {
		return buffer.Flush()
	}
	return nil
}

// ParseParameterValue decodes the value of a COM_STMT_EXECUTE at offset in payload.
func ParseParameterValue(payload []byte, valueType query.Type, offset int) (_ sqltypes.Value, end int, isValid bool) {
	return parseStatementArgument(nil, payload, valueType, offset)
}

//go:linkname parseStatementArgument github.com/dolthub/vitess/go/mysql.(*Conn).parseStmtArgs
func parseStatementArgument(*mysql.Conn, []byte, query.Type, int) (sqltypes.Value, int, bool)

// NewScopeAtDepth returns an empty scope from which the analyzer counts nested scopes as if depth enclosed it.
func NewScopeAtDepth(depth int) *plan.Scope {
	scope := new(plan.Scope)
	*findField[int](scope, "recursionDepth") = depth
	return scope
}

// ConcatenationOptions holds the clauses of a GROUP_CONCAT.
type ConcatenationOptions struct {
	Separator  string
	MaxLength  int
	IsDistinct bool
	Order      sql.SortConditions
}

// GetConcatenationOptions returns the clauses of call.
func GetConcatenationOptions(call *aggregation.GroupConcat) ConcatenationOptions {
	return ConcatenationOptions{
		Separator: *findField[string](call, "separator"), MaxLength: *findField[int](call, "maxLen"),
		IsDistinct: *findField[string](call, "distinct") != "", Order: *findField[sql.SortConditions](call, "sortConditions"),
	}
}

// CopyTable returns a shallow copy of a table of information_schema, whose type can be private.
func CopyTable(table sql.Table) sql.Table {
	shared := reflect.ValueOf(table)
	if shared.Kind() != reflect.Pointer {
		return table
	}
	copied := reflect.New(shared.Type().Elem())
	copied.Elem().Set(shared.Elem())
	return copied.Interface().(sql.Table)
}

// IsCalledByRangeBuilder reports whether sql.NewMySQLIndexBuilder has called the caller.
func IsCalledByRangeBuilder() bool {
	var callers [1]uintptr
	runtime.Callers(3, callers[:]) // it skips the wrappers of embedded methods
	frame, _ := runtime.CallersFrames(callers[:]).Next()
	return strings.HasSuffix(frame.Function, "sql.NewMySQLIndexBuilder")
}

// CountExpandingViews includes the view of a running sql.ViewDatabase.GetViewDefinition. It reads the call stack, because the library
// reports the start of a view's expansion but not its end.
func CountExpandingViews() (viewCount int) {
	var callers [256]uintptr
	for skipCount := 0; ; skipCount += len(callers) {
		callerCount := runtime.Callers(skipCount, callers[:])
		for _, caller := range callers[:callerCount] {
			if strings.HasSuffix(runtime.FuncForPC(caller-1).Name(), "(*Builder).resolveView") {
				viewCount++
			}
		}
		if callerCount < len(callers) {
			return viewCount
		}
	}
}
