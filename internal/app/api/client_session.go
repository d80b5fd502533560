package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"meshdb/internal/base/concurrent"
)

// Session is the client of POST /session. It is not safe for concurrent use, and must be closed.
type Session struct {
	statements *io.PipeWriter
	response   *http.Response
	events     *json.Decoder
}

// ResultHandler receives a result set as it arrives.
type ResultHandler interface {
	HandleColumns(columns []Column) error
	HandleRow(row Row) error
}

// OpenSession opens a SQL session, which ends with ctx.
func (c *Client) OpenSession(ctx context.Context, target Target) (*Session, error) {
	body, statements := io.Pipe()
	// The transport waits for its read of the body before it reports a cancellation.
	context.AfterFunc(ctx, func() { statements.CloseWithError(ctx.Err()) })
	probing, stopProbing := context.WithCancel(ctx)
	go probeConnection(probing, statements)
	response, err := c.Send(ctx, http.MethodPost, Prefix+"/session?"+target.getParameters().Encode(), body)
	stopProbing()
	if err != nil {
		statements.Close()
		return nil, err
	}
	return &Session{statements: statements, response: response, events: json.NewDecoder(response.Body)}, nil
}

// probeInterval bounds the time that a lost connection goes unnoticed while a session opens.
const probeInterval = 500 * time.Millisecond

// probeConnection writes blank lines until ctx ends. The transport reports a lost connection only after its read of the body.
func probeConnection(ctx context.Context, body io.Writer) {
	for concurrent.Sleep(ctx, probeInterval) == nil {
		_, _ = io.WriteString(body, "\n") // the request reports the failure
	}
}

// Execute runs one statement. After an *Error the session is still usable; after any other error it is not.
func (s *Session) Execute(statement string, handler ResultHandler) (Summary, error) {
	if err := json.NewEncoder(s.statements).Encode(sessionStatement{SQL: []byte(statement)}); err != nil {
		return Summary{}, fmt.Errorf("send the statement to the node: %w", err)
	}
	for {
		var event sessionEvent
		err := s.events.Decode(&event)
		switch {
		case err != nil:
			return Summary{}, fmt.Errorf("the connection to the node ended, and the statement may or may not have run: %w", err)
		case event.Error != nil:
			return Summary{}, event.Error
		case event.Summary != nil:
			return *event.Summary, nil
		case event.Columns != nil:
			err = handler.HandleColumns(event.Columns)
		default:
			err = handler.HandleRow(event.Row)
		}
		if err != nil {
			return Summary{}, err
		}
	}
}

// Close ends the session, which rolls back its open transaction.
func (s *Session) Close() error { return errors.Join(s.statements.Close(), s.response.Body.Close()) }
