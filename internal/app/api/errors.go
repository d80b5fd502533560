package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/app/tabular"
	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	"meshdb/internal/history/feed"
	"meshdb/internal/model/scope"
	"meshdb/internal/sql/engine"
	"meshdb/internal/storage/arrivallog"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/bundle"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/peer"
	"meshdb/internal/sync/readiness"
)

// Error is the content of every 4xx and 5xx response.
type Error struct {
	// Status is the HTTP status.
	Status  int    `json:"-"`
	Code    string `json:"code"`
	Message string `json:"message"`
	// SQLCode is MySQL's error number, if the error has one.
	SQLCode int `json:"sql_code,omitzero"`
	// Obstacle is set for some refused resolutions.
	Obstacle *conflict.Obstacle `json:"obstacle,omitempty"`
}

func (e *Error) Error() string { return e.Message }

type errorResponse struct {
	Error *Error `json:"error"`
}

// errorClass is a status with its code.
type errorClass struct {
	status int
	code   string
}

var (
	classInvalidInput     = errorClass{http.StatusBadRequest, "invalid_input"}
	classSQL              = errorClass{http.StatusBadRequest, "sql_error"}
	classUnauthorized     = errorClass{http.StatusUnauthorized, "unauthorized"}
	classForbidden        = errorClass{http.StatusForbidden, "forbidden"}
	classNotFound         = errorClass{http.StatusNotFound, "not_found"}
	classMethodNotAllowed = errorClass{http.StatusMethodNotAllowed, "method_not_allowed"}
	classRefused          = errorClass{http.StatusConflict, "refused"}
	classCursorExpired    = errorClass{http.StatusGone, "cursor_expired"}
	classTooLarge         = errorClass{http.StatusRequestEntityTooLarge, "too_large"}
	classTooManyLogins    = errorClass{http.StatusTooManyRequests, "too_many_logins"}
	classInternal         = errorClass{http.StatusInternalServerError, "internal"}
	classSyncFailed       = errorClass{http.StatusBadGateway, "sync_failed"}
	classUnavailable      = errorClass{http.StatusServiceUnavailable, "unavailable"}
	classDamaged          = errorClass{http.StatusServiceUnavailable, "damaged"}
	classDiskFull         = errorClass{http.StatusInsufficientStorage, "disk_full"}
)

func (c errorClass) newError(format string, arguments ...any) *Error {
	return &Error{Status: c.status, Code: c.code, Message: fmt.Sprintf(format, arguments...)}
}

var sentinelClasses = []struct {
	class     errorClass
	sentinels []error
}{
	{classDamaged, []error{damage.ErrDamaged}},
	{classDiskFull, []error{disk.ErrFull}},
	{classCursorExpired, []error{feed.ErrCursorExpired}},
	{classTooLarge, []error{store.ErrTransactionTooLarge}},
	{classInvalidInput, []error{history.ErrInvalidInput, membership.ErrInvalidName, membership.ErrInvalidInvitation, bundle.ErrInvalid, tabular.ErrNotExportable}},
	{classUnauthorized, []error{engine.ErrAccessDenied}},
	{classForbidden, []error{membership.ErrNotAdministrator, history.ErrForbidden}},
	{classNotFound, []error{history.ErrNotFound, scope.ErrUnknownScope, membership.ErrUnknownMember}},
	{classRefused, []error{history.ErrRefused, store.ErrNeedsFullNode, store.ErrNeedsFinalization, store.ErrCommitsRefused, peer.ErrOutdatedServers, commitlog.ErrHistoryPending, bundle.ErrOutOfOrder, store.ErrSerialization}},
	{classRefused, []error{arrivallog.ErrNotRetained, arrivallog.ErrUnknownTime}},
	{classUnavailable, []error{readiness.ErrNotReady, store.ErrClosed, peer.ErrClosed, engine.ErrClosed, context.Canceled}},
}

// classifyError returns the response for err. An error of no known class gets fallback.
func classifyError(err error, fallback errorClass) *Error {
	if classified, ok := errors.AsType[*Error](err); ok {
		return classified
	}
	if tooLarge, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return classTooLarge.newError("the request body exceeds the limit of %d bytes", tooLarge.Limit)
	}
	err = kv.ExplainDamage(err)
	for _, entry := range sentinelClasses {
		for _, sentinel := range entry.sentinels {
			if errors.Is(err, sentinel) {
				failure := entry.class.newError("%v", err)
				if refusal, ok := errors.AsType[*conflict.ObstacleError](err); ok {
					failure.Obstacle = &refusal.Obstacle
				}
				return failure
			}
		}
	}
	if _, ok := errors.AsType[*tabular.Error](err); ok {
		return classInvalidInput.newError("%v", err)
	}
	if sqlError, ok := errors.AsType[*mysql.SQLError](err); ok {
		return convertSQLError(sqlError)
	}
	return fallback.newError("%v", err)
}

func convertSQLError(sqlError *mysql.SQLError) *Error {
	const diskFull, tableAccessDenied, routineAccessDenied = 1021, 1142, 1370
	class := classSQL
	switch sqlError.Num {
	case mysql.ERAccessDeniedError, mysql.ERDBAccessDenied, mysql.ERSpecifiedAccessDenied, tableAccessDenied, routineAccessDenied:
		class = classForbidden
	case diskFull:
		class = classDiskFull
	}
	converted := class.newError("ERROR %d (%s): %s", sqlError.Num, sqlError.State, sqlError.Message)
	converted.SQLCode = sqlError.Num
	return converted
}

// WriteNotOpen answers a request to a node that is still being opened.
func WriteNotOpen(writer http.ResponseWriter) {
	(&call{ResponseWriter: writer}).writeError(classUnavailable.newError("%v: it is opening or migrating its store; its log shows the progress", readiness.ErrNotReady))
}
