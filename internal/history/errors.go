package history

import (
	"errors"
	"fmt"
)

// The classes of error that a request can cause in this package and in packages conflict and branch. Test
// for them with errors.Is. Any other error is a failure of the node.
var (
	// ErrNotFound reports an unknown commit, table, row, branch or conflict.
	ErrNotFound = errors.New("not found")
	// ErrRefused reports a well-formed request that the current state does not allow. Nothing was committed.
	ErrRefused = errors.New("refused")
	// ErrForbidden reports a request that exceeds the privileges of its author.
	ErrForbidden = errors.New("forbidden")
	// ErrInvalidInput reports a malformed request.
	ErrInvalidInput = errors.New("invalid input")
)

// NewError returns an error of the given class whose text is only the formatted message.
func NewError(class error, format string, arguments ...any) error {
	return &requestError{class, fmt.Errorf(format, arguments...)}
}

// NewRowError returns an ErrRefused whose formatted message contains the key of row.
func NewRowError(row RowName, format string, arguments ...any) error {
	return &RowError{NewError(ErrRefused, format, arguments...), row}
}

// RowError is a refusal that names Row, so that its key can be removed for a caller that cannot read the table.
type RowError struct {
	error
	Row RowName
}

func (e *RowError) Unwrap() error { return e.error }

type requestError struct{ class, cause error }

func (e *requestError) Error() string   { return e.cause.Error() }
func (e *requestError) Unwrap() []error { return []error{e.class, e.cause} }
