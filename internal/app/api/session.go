package api

import (
	"bufio"
	"encoding/json"
	"io"
	"net/http"

	"github.com/dolthub/vitess/go/sqltypes"

	"meshdb/internal/sql/engine"
)

// POST /session is a SQL session that lasts as long as the request, so it needs no expiry, and a lost client
// rolls back. Both bodies are JSON lines: statements in, and the events of each statement out.

// maxSessionLineBytes holds the base64 of a statement of 64 MiB.
const maxSessionLineBytes = 96 << 20

type sessionStatement struct {
	// SQL is base64 in JSON, because a dump holds binary strings that are not UTF-8.
	SQL []byte `json:"sql"`
}

// sessionEvent has one field set. A statement ends with Summary or Error.
type sessionEvent struct {
	Columns []Column `json:"columns,omitempty"`
	Row     Row      `json:"row,omitempty"`
	Summary *Summary `json:"summary,omitempty"`
	Error   *Error   `json:"error,omitempty"`
}

func (s *Server) runSession(c *call) error {
	controller := http.NewResponseController(c)
	if err := controller.EnableFullDuplex(); err != nil {
		return err
	}
	session, err := s.openSession(c, c.readParameters().getTarget())
	if err != nil {
		return err
	}
	defer session.Close()
	c.Header().Set("Content-Type", "application/jsonl")
	if err := controller.Flush(); err != nil {
		return err
	}
	// The body is read ahead, so that a closed connection cancels the running statement.
	statements, readErr := make(chan []byte, 1), error(nil)
	go func() {
		defer close(statements)
		readErr = readStatements(c.request.Body, statements)
	}()
	events := json.NewEncoder(c)
	for statement := range statements {
		// A lost connection ends the context and the reader. A COMMIT that was read ahead must not run then.
		if c.getContext().Err() != nil {
			continue
		}
		if err := s.authenticate(c); err != nil { // the login has ended
			_ = events.Encode(sessionEvent{Error: classifyError(err, classInternal)})
		} else {
			_ = events.Encode(streamStatement(c, session, string(statement), events))
		}
		_ = controller.Flush()
	}
	if readErr != nil {
		_ = events.Encode(sessionEvent{Error: classInvalidInput.newError("read a statement: %v", readErr)})
	}
	return nil
}

func readStatements(body io.Reader, statements chan<- []byte) error {
	lines := bufio.NewScanner(body)
	lines.Buffer(nil, maxSessionLineBytes)
	for lines.Scan() {
		var statement sessionStatement
		if len(lines.Bytes()) == 0 {
			continue
		} else if err := decodeJSON(lines.Bytes(), &statement); err != nil {
			return err
		}
		statements <- statement.SQL
	}
	return lines.Err()
}

// streamStatement writes a statement's result set, and returns its last event.
func streamStatement(c *call, session *engine.Session, statement string, events *json.Encoder) sessionEvent {
	result, err := session.Execute(c.getContext(), statement, engine.RowHandler{
		Disconnect: c.abortWrites,
		HandleColumns: func(columns []engine.Column) error {
			return events.Encode(sessionEvent{Columns: convertColumns(columns)})
		},
		HandleRow: func(row []sqltypes.Value) error { return events.Encode(sessionEvent{Row: convertRow(row)}) },
	})
	if err != nil {
		return sessionEvent{Error: classifyError(err, classInternal)}
	}
	summary := convertSummary(result)
	summary.IsUncommitted = session.HasUncommittedChanges()
	return sessionEvent{Summary: &summary}
}
