package engine

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"runtime/debug"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	errorkinds "gopkg.in/src-d/go-errors.v1"

	"meshdb/internal/history"
	"meshdb/internal/history/scopeadmin"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/scope"
	"meshdb/internal/model/typing"
	"meshdb/internal/model/value"
	"meshdb/internal/sql/backend"
	"meshdb/internal/storage/autoincrement"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/disk"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/scoping"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/membership"
)

const errorDuringCommit = 1180

var errPacketTooLarge = mysql.NewSQLError(mysql.ERNetPacketTooLarge, "08S01", "the statement exceeds max_allowed_packet, which is %d MiB",
	MaxPacketBytes>>20)

// errorCode is MySQL's number and SQLSTATE of an error.
type errorCode struct {
	number int
	state  string
}

var sentinelCodes = map[error]errorCode{
	store.ErrSerialization:            {1213, "40001"},
	store.ErrNeedsFullNode:            {1290, "HY000"},
	store.ErrCommitsRefused:           {1290, "HY000"},
	store.ErrNeedsFinalization:        {1290, "HY000"},
	scope.ErrUnknownScope:             {1210, "HY000"},
	scopeadmin.ErrInvalidArgument:     {1210, "HY000"},
	scoping.ErrInvalidPin:             {1210, "HY000"},
	scoping.ErrRowNotFound:            {1032, "HY000"},
	damage.ErrDamaged:                 {1194, "HY000"},
	disk.ErrFull:                      {1021, "HY000"},
	autoincrement.ErrNoKeys:           {1467, "HY000"},
	typing.ErrResultOutOfRange:        {1690, "22003"},
	typing.ErrIllegalCollationMix:     {1267, "HY000"},
	typing.ErrUnsupportedMeasurement:  {1235, "42000"},
	typing.ErrBinaryBitOperand:        {1235, "42000"},
	typing.ErrPartialDate:             {1235, "42000"},
	typing.ErrUnsupportedCharacterSet: {1235, "42000"},
	typing.ErrInvalidDate:             {1525, "HY000"},
	typing.ErrInvalidPattern:          {1139, "42000"},
	typing.ErrDocumentTooDeep:         {3157, "22032"},
	typing.ErrValueTooLong:            {1301, "HY000"},
	store.ErrTransactionTooLarge:      {1197, "HY000"},
	history.ErrForbidden:              {1227, "42000"},
	membership.ErrRevokedNode:         {1227, "42000"},
	membership.ErrNotAdministrator:    {1227, "42000"},
	ErrClosed:                         {1053, "08S01"},
	context.Canceled:                  {1317, "70100"},
	context.DeadlineExceeded:          {3024, "HY000"},
	value.ErrDoesNotFit:               {1264, "22003"},
	value.ErrUnknownCharacter:         {1366, "HY000"},
	value.ErrUnsupportedType:          {1235, "42000"},
	schema.ErrDatabaseExists:          {1007, "HY000"},
	schema.ErrUnknownDatabase:         {1049, "42000"},
	schema.ErrTableExists:             {1050, "42S01"},
	schema.ErrUnknownTable:            {1146, "42S02"},
	schema.ErrColumnExists:            {1060, "42S21"},
	schema.ErrUnknownColumn:           {1054, "42S22"},
	schema.ErrIndexExists:             {1061, "42000"},
	schema.ErrConstraintExists:        {1826, "HY000"},
	schema.ErrObjectExists:            {1304, "42000"},
	schema.ErrUnknownObject:           {1091, "42000"},
	schema.ErrColumnInUse:             {1828, "HY000"},
	schema.ErrInvalidForeignKey:       {3780, "HY000"},
	schema.ErrInvalidExpression:       {3814, "HY000"},
	schema.ErrPrimaryKeyChange:        {1235, "42000"},
	schema.ErrNotReplicable:           {1235, "42000"},
}

// kindCodes lists the errors to which go-mysql-server gives no number or no SQLSTATE. Drivers choose
// an exception class by them.
var kindCodes = map[*errorkinds.Kind]errorCode{
	sql.ErrSyntaxError:                            {1064, "42000"},
	sql.ErrUnsupportedFeature:                     {1235, "42000"},
	sql.ErrUnsupportedSyntax:                      {1235, "42000"},
	sql.ErrNoDatabaseSelected:                     {1046, "3D000"},
	sql.ErrDatabaseNotFound:                       {1049, "42000"},
	sql.ErrMoreThanOneRow:                         {1172, "42000"},
	sql.ErrTableNotFound:                          {1146, "42S02"},
	sql.ErrUnknownTable:                           {1051, "42S02"},
	sql.ErrTableAlreadyExists:                     {1050, "42S01"},
	sql.ErrExistingView:                           {1050, "42S01"},
	sql.ErrColumnNotFound:                         {1054, "42S22"},
	sql.ErrTableColumnNotFound:                    {1054, "42S22"},
	sql.ErrUnknownColumn:                          {1054, "42S22"},
	sql.ErrInvalidRefInView:                       {1356, "HY000"},
	sql.ErrAmbiguousColumnName:                    {1052, "23000"},
	sql.ErrAmbiguousColumnOrAliasName:             {1052, "23000"},
	sql.ErrColumnExists:                           {1060, "42S21"},
	sql.ErrDuplicateColumn:                        {1060, "42S21"},
	sql.ErrDuplicateKey:                           {1061, "42000"},
	sql.ErrInsertIntoMismatchValueCount:           {1136, "21S01"},
	sql.ErrInsertIntoNonNullableProvidedNull:      {1048, "23000"},
	sql.ErrInsertIntoNonNullableDefaultNullColumn: {1364, "HY000"},
	sql.ErrForeignKeyParentViolation:              {1451, "23000"},
	sql.ErrForeignKeyChildViolation:               {1452, "23000"},
	sql.ErrForeignKeyDepthLimit:                   {3008, "HY000"},
	sql.ErrForeignKeyDropTable:                    {3730, "HY000"},
	sql.ErrTruncateReferencedFromForeignKey:       {1701, "42000"},
	sql.ErrCheckConstraintViolated:                {3819, "HY000"},
	sql.ErrValueOutOfRange:                        {1264, "22003"},
	types.ErrLengthBeyondLimit:                    {1406, "22001"},
	types.ErrConvertingToTimeType:                 {1292, "22007"},
	sql.ErrCollationUnknown:                       {1273, "HY000"},
	sql.ErrColumnNumberDoesNotMatch:               {1222, "21000"},
	sql.ErrLoopLabelNotFound:                      {1308, "42000"},
	sql.ErrCursorNotFound:                         {1324, "42000"},
	sql.ErrCursorAlreadyOpen:                      {1325, "24000"},
	sql.ErrUnknownPreparedStatement:               {1243, "HY000"},
	sql.ErrCursorNotOpen:                          {1326, "24000"},
	sql.ErrUndeclaredVariable:                     {1327, "42000"},
	sql.ErrFetchIncorrectCount:                    {1328, "HY000"},
	sql.ErrSavepointDoesNotExist:                  {1305, "42000"},
	sql.ErrStoredProcedureDoesNotExist:            {1305, "42000"},
	sql.ErrFunctionNotFound:                       {1305, "42000"},
	sql.ErrUnknownSystemVariable:                  {1193, "HY000"},
	sql.ErrGeneratedColumnValue:                   {3105, "HY000"},
	sql.ErrReadOnlyTransaction:                    {1792, "25006"},
	sql.ErrDatabaseAccessDeniedForUser:            {1044, "42000"},
	sql.ErrTableAccessDeniedForUser:               {1142, "42000"},
	sql.ErrPrivilegeCheckFailed:                   {1142, "42000"},
}

// convertError returns err, which can be nil, as a *mysql.SQLError.
func convertError(err error) error {
	if err == nil {
		return nil
	}
	return shortenMessage(findErrorCode(kv.ExplainDamage(sql.UnwrapError(err))))
}

// trackerPattern matches the ends of go-mysql-server's messages that refer to the issue tracker of its authors.
var trackerPattern = regexp.MustCompile(`(?i)[\s,;]*(Please file an issue here:|you can request support at|please create an issue at) https://github\.com/dolthub/.*`)

func shortenMessage(original *mysql.SQLError) *mysql.SQLError {
	converted := *original
	converted.Message = trackerPattern.ReplaceAllString(converted.Message, "")
	if message := converted.Message; len(message) > maxErrorMessageBytes { // it quotes a value, and can name the cause after it
		converted.Message = strings.ToValidUTF8(message[:maxErrorMessageBytes/2]+"..."+message[len(message)-maxErrorMessageBytes/2:], "")
	}
	return &converted
}

// maxErrorMessageBytes is MySQL's limit.
const maxErrorMessageBytes = 512

func findErrorCode(err error) *mysql.SQLError {
	if sql.ErrPrimaryKeyViolation.Is(err) || sql.ErrUniqueKeyViolation.Is(err) {
		if wrapper, ok := errors.AsType[*errorkinds.Error](err); ok && wrapper.Cause() != nil {
			err = wrapper.Cause()
		}
		return mysql.NewSQLError(mysql.ERDupEntry, mysql.SSDupKey, "%v", err)
	}
	if wrapper, ok := errors.AsType[*errorkinds.Error](err); ok && sql.ErrCheckConstraintViolated.Is(err) && wrapper.Cause() != nil { // a CHECK OPTION
		err = wrapper.Cause()
	}
	for sentinel, code := range sentinelCodes {
		if errors.Is(err, sentinel) {
			return mysql.NewSQLError(code.number, code.state, "%v", err)
		}
	}
	for kind, code := range kindCodes {
		if kind.Is(err) {
			return mysql.NewSQLError(code.number, code.state, "%v", err)
		}
	}
	return sql.CastSQLError(err)
}

// recoverFromPanic keeps a bug in one statement from stopping the node. The cause can hold values, so
// only the client gets it.
func (s *Session) recoverFromPanic(cause any) error {
	s.engine.options.Logger.Error("a SQL statement panicked", "type", fmt.Sprintf("%T", cause), "stack", string(debug.Stack()))
	s.transaction.Statement = backend.Statement{}
	return mysql.NewSQLError(mysql.ERUnknownError, "", "internal error; the statement was undone: %v", cause)
}
