package schema

import "errors"

// Every error of Plan and Invert wraps one of these, or an error of getSeen. The comments give MySQL's
// error numbers.
var (
	ErrDatabaseExists    = errors.New("database already exists")               // 1007
	ErrUnknownDatabase   = errors.New("unknown database")                      // 1049
	ErrTableExists       = errors.New("table already exists")                  // 1050
	ErrUnknownTable      = errors.New("unknown table")                         // 1146
	ErrColumnExists      = errors.New("duplicate column name")                 // 1060
	ErrUnknownColumn     = errors.New("unknown column")                        // 1054
	ErrIndexExists       = errors.New("duplicate key name")                    // 1061
	ErrConstraintExists  = errors.New("duplicate constraint name")             // 1826
	ErrObjectExists      = errors.New("stored object already exists")          // 1304
	ErrUnknownObject     = errors.New("no such object")                        // 1091
	ErrColumnInUse       = errors.New("column is in use")                      // 1828
	ErrInvalidForeignKey = errors.New("foreign key is incorrectly formed")     // 3780
	ErrInvalidExpression = errors.New("invalid expression")                    // 3814
	ErrInvalidDefinition = errors.New("invalid definition")                    // 1105
	ErrPrimaryKeyChange  = errors.New("a primary key change cannot replicate") // 1235; see RecreateTable
	ErrNotReplicable     = errors.New("the change cannot replicate safely")    // 1235
	ErrNotInvertible     = errors.New("the schema change cannot be reverted")  // 1105
	ErrConcurrentChange  = errors.New("a concurrent change took effect first") // only in a Conflict
)
