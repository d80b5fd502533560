package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// protocolHandler runs the commands of MySQL clients in sessions.
type protocolHandler struct{ engine *Engine }

// clientState is the mysql.Conn.ClientData of a connection.
type clientState struct {
	socket    *limitedConnection
	corrector errorCorrector
	reader    prepareReader
	session   *Session // nil if the engine had closed
	watcher   disconnectWatcher
	prepared  map[uint32]preparedStatement
	// lacksFinalOK is set between the rows of a stored procedure and their OK, if more statements follow in the request.
	lacksFinalOK bool
}

// preparedStatement is the result of COM_STMT_PREPARE. As in MySQL, it runs in the database that was current then.
type preparedStatement struct {
	parsedStatement
	database string
	// arithmeticParameters is the result of listArithmeticParameters.
	arithmeticParameters []string
	// comparedToOtherType is the result of findNonTemporalComparisons.
	comparedToOtherType map[string]bool
}

// MaxPreparedStatementCount bounds the open prepared statements of a connection. It is MySQL's default for a server.
const MaxPreparedStatementCount = 16_382

const errorTooManyPreparedStatements = 1461

// maxPreparedTextBytes bounds COM_STMT_PREPARE to one packet, which prepareReader can replace.
const maxPreparedTextBytes = 15 << 20

var errPreparedTextTooLong = mysql.NewSQLError(mysql.ERNetPacketTooLarge, "08S01",
	"the text of the prepared statement exceeds the limit of %d MiB; send long values as parameters", maxPreparedTextBytes>>20)

func getClient(connection *mysql.Conn) *clientState { return connection.ClientData.(*clientState) }

func (h protocolHandler) NewConnection(connection *mysql.Conn) {
	client := &clientState{socket: connection.Conn.(*limitedConnection), prepared: map[uint32]preparedStatement{}}
	connection.ClientData = client
	if _, autocommit, _ := sql.SystemVariables.GetGlobal(sql.AutoCommitSessionVar); autocommit != int8(0) {
		connection.StatusFlags = mysql.ServerStatusAutocommit // drivers skip SET autocommit if the greeting shows the mode that they need
	}
	disconnect := func() { _ = client.socket.Close() }
	session, err := h.engine.registerSession(disconnect)
	if err != nil || client.socket.SetDeadline(time.Now().Add(handshakeTimeout)) != nil {
		disconnect()
	}
	if client.session = session; session != nil {
		connection.ConnectionID = session.id
		client.watcher.connection, client.watcher.session = connection, session
	}
}

func (protocolHandler) ConnectionAuthenticated(connection *mysql.Conn) error {
	client, user := getClient(connection), connection.UserData.(sql.MysqlConnectionUser)
	client.socket.isAuthenticated.Store(true)
	client.reader.releaseStatement = client.releaseStatement
	client.reader.attachTo(connection)
	client.corrector.Conn, connection.Conn = connection.Conn, &client.corrector
	client.session.resetState(sql.Client{User: user.User, Address: user.Host, Capabilities: connection.Capabilities})
	updateStatusFlags(client.session.newContext(context.Background(), ""), connection)
	return cmp.Or(client.session.applyHandshakeCharacterSet(connection), client.socket.SetDeadline(time.Time{}))
}

func (protocolHandler) ConnectionAborted(*mysql.Conn, string) error { return nil }

func (protocolHandler) ConnectionClosed(connection *mysql.Conn) {
	if session := getClient(connection).session; session != nil {
		session.Close()
	}
}

func (protocolHandler) ComInitDB(connection *mysql.Conn, name string) error {
	return getClient(connection).session.useDatabase(name)
}

func (protocolHandler) ComResetConnection(connection *mysql.Conn) error {
	client := getClient(connection)
	database := client.session.state.GetCurrentDatabase()
	client.session.resetState(client.session.state.Client())
	clear(client.prepared)
	updateStatusFlags(client.session.newContext(context.Background(), ""), connection)
	// After an error the library would send an OK too, which the client takes for the answer to its next command.
	_ = client.session.useDatabase(database) // a database that was dropped leaves none selected
	err := client.session.applyHandshakeCharacterSet(connection)
	if err == nil {
		client.corrector.replaceOK(&sqltypes.Result{}, connection.StatusFlags, 0)
	}
	return err
}

func (protocolHandler) WarningCount(connection *mysql.Conn) uint16 {
	return getClient(connection).session.state.WarningCount()
}

// ParserOptionsForConnection precedes only the library's parse of a prepared statement.
func (protocolHandler) ParserOptionsForConnection(connection *mysql.Conn) (sqlparser.ParserOptions, error) {
	if requestBytes := getClient(connection).socket.requestBytes.Load(); requestBytes > maxPreparedTextBytes {
		// The library closes the connection after this error, and sends nothing itself.
		_, err := connection.Conn.Write(encodeSQLError(byte(1+requestBytes/mysql.MaxPacketSize), errPreparedTextTooLong))
		return sqlparser.ParserOptions{}, errors.Join(errPreparedTextTooLong, err)
	}
	return sqlparser.ParserOptions{}, nil
}

func (protocolHandler) ComQuery(ctx context.Context, connection *mysql.Conn, text string, send mysql.ResultSpoolFn) error {
	_, err := runText(ctx, connection, text, false, send)
	return err
}

func (protocolHandler) ComMultiQuery(ctx context.Context, connection *mysql.Conn, text string, send mysql.ResultSpoolFn) (string, error) {
	return runText(ctx, connection, text, true, send)
}

// runText runs the first statement of text. An error leaves no remainder, since it ends the request.
func runText(ctx context.Context, connection *mysql.Conn, text string, allowsMore bool, send mysql.ResultSpoolFn) (remainder string, _ error) {
	client := getClient(connection)
	if client.lacksFinalOK {
		client.lacksFinalOK = false
		return text, send(&sqltypes.Result{}, true)
	}
	session := client.session
	err := session.runCommand(ctx, text, func(ctx *sql.Context) (err error) {
		var statement parsedStatement
		if statement, remainder, err = session.parseStatement(ctx, text, allowsMore); err != nil {
			return err
		}
		remainder = strings.TrimSpace(remainder)
		if _, isLoad := statement.tree.(*sqlparser.Load); isLoad {
			session.requestFile = func(name string, destination io.Writer) error {
				return requestClientFile(connection, name, destination)
			}
			defer func() { session.requestFile = nil }()
		}
		return sendToClient(ctx, connection, statement, func(batch *sqltypes.Result) error {
			sendBatch, flags := func() error { return send(batch, remainder != "") }, connection.StatusFlags
			if batch.Info == "" {
				return sendBatch()
			} else if remainder != "" {
				flags |= mysql.ServerMoreResultsExists
			}
			return client.corrector.sendOK(connection, batch, flags, session.state.WarningCount(), sendBatch)
		})
	})
	if err != nil {
		return "", err
	}
	if client.lacksFinalOK = session.hasProcedureRows && remainder != ""; session.hasProcedureRows && remainder == "" {
		err = client.corrector.addFinalOK(connection, session.state.WarningCount())
	}
	return remainder, err
}

func sendToClient(ctx *sql.Context, connection *mysql.Conn, statement parsedStatement, send func(*sqltypes.Result) error) error {
	client, isFirst := getClient(connection), true
	if err := client.socket.flushHeldWrites(); err != nil { // a client can send a request before it has read the last answer
		return err
	}
	client.watcher.start()
	defer client.watcher.stop()
	err := client.session.sendResult(ctx, statement, func(batch *sqltypes.Result) error {
		// With a cursor, later batches are produced while another goroutine uses the flags.
		if isFirst {
			isFirst = false
			updateStatusFlags(ctx, connection)
		}
		return sendOrDisconnect(ctx, func() error { return send(batch) }, client.session.disconnect)
	})
	if isFirst {
		updateStatusFlags(ctx, connection) // a failed COMMIT ends the transaction, and COM_PING reports the flags
	}
	return err
}

func updateStatusFlags(ctx *sql.Context, connection *mysql.Conn) {
	session := getClient(connection).session
	connection.StatusFlags &^= mysql.ServerStatusAutocommit | mysql.ServerInTransaction
	if isAutocommit(ctx) {
		connection.StatusFlags |= mysql.ServerStatusAutocommit
	}
	if session.explicit.isBegun || !isAutocommit(ctx) && session.transaction.HasSnapshot() {
		connection.StatusFlags |= mysql.ServerInTransaction
	}
}

func (protocolHandler) ComPrepare(
	ctx context.Context, connection *mysql.Conn, _ string, prepare *mysql.PrepareData,
) (fields []*query.Field, _ error) {
	client := getClient(connection)
	text := client.reader.text
	client.socket.holdWrites() // the library would send a packet for each column and parameter
	err := client.session.runCommand(ctx, text, func(ctx *sql.Context) error {
		if len(connection.PrepareData) > MaxPreparedStatementCount {
			return mysql.NewSQLError(errorTooManyPreparedStatements, "42000",
				"the connection has %d open prepared statements, which is the limit", MaxPreparedStatementCount)
		}
		if err := client.session.state.keptMemory.reserveStatement(prepare.StatementID, text); err != nil {
			return err
		}
		statement, _, err := client.session.parseText(ctx, text, false)
		if err = cmp.Or(err, declareParameters(prepare, statement.text)); err != nil {
			return err
		}
		statement.reusable.Template = client.session.state.plans.Prepare(text, statement.tree, int(prepare.ParamsCount))
		client.session.planRoot = nil
		defer func() { client.session.boundRoot = nil }()
		columns, err := client.session.describeResult(ctx, statement)
		client.prepared[prepare.StatementID] = preparedStatement{statement, ctx.GetCurrentDatabase(), listArithmeticParameters(statement.tree), findNonTemporalComparisons(ctx, client.session.boundRoot)}
		fields = client.session.describePlannedColumns(ctx, columns)
		return client.session.reportInvalidView(ctx, statement.tree, err)
	})
	if err != nil {
		delete(connection.PrepareData, prepare.StatementID)
		client.releaseStatement(prepare.StatementID)
	}
	return fields, err
}

// releaseStatement can run during a statement, while the disconnect watcher or a cursor reads the connection.
func (c *clientState) releaseStatement(id uint32) {
	delete(c.prepared, id)
	c.session.state.keptMemory.setBytes(id, 0)
}

func (protocolHandler) ComStmtExecute(
	ctx context.Context, connection *mysql.Conn, prepare *mysql.PrepareData, send func(*sqltypes.Result) error,
) error {
	client := getClient(connection)
	statement, hasSent, hasCursor := client.prepared[prepare.StatementID], false, client.reader.hasCursor
	err := client.session.runCommand(ctx, statement.text, func(ctx *sql.Context) (err error) {
		if statement.bindings, err = convertParameters(ctx, prepare); err != nil {
			return err
		}
		convertArithmeticParameters(statement.arithmeticParameters, statement.bindings)
		restoreParameterTypes(ctx, &statement, prepare.ParamsType)
		statement.reusable = statement.reusable.Template.Bind(statement.bindings)
		if current := ctx.GetCurrentDatabase(); current != statement.database && statement.database != "" {
			ctx.SetCurrentDatabase(statement.database)
			defer ctx.SetCurrentDatabase(current)
		}
		return sendToClient(ctx, connection, statement.parsedStatement, func(batch *sqltypes.Result) error {
			hasSent = true
			client.watcher.stop() // under a cursor, the library reads the connection again after the first batch
			if len(batch.Fields) == 0 {
				client.corrector.replaceOK(batch, connection.StatusFlags, ctx.WarningCount())
			}
			clearZeroDates(batch)
			return send(batch)
		})
	})
	if cause, isCoded := errors.AsType[*mysql.SQLError](err); isCoded && !hasSent {
		client.corrector.replaceError(cause)
	} else if err == nil && client.session.hasProcedureRows && !hasCursor {
		err = client.corrector.addFinalOK(connection, client.session.state.WarningCount())
	}
	return err
}

// clearZeroDates gives each zero date the empty text, which the library sends in the binary protocol's form without fields.
func clearZeroDates(batch *sqltypes.Result) {
	for index, field := range batch.Fields {
		if field.Type != sqltypes.Date && field.Type != sqltypes.Datetime && field.Type != sqltypes.Timestamp {
			continue
		}
		for _, row := range batch.Rows {
			if bytes.HasPrefix(row[index].Raw(), []byte("0000-00-00")) {
				row[index] = sqltypes.MakeTrusted(field.Type, []byte{})
			}
		}
	}
}
