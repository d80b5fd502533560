package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"meshdb/internal/history/conflict"
	"meshdb/internal/model/commit"
	"meshdb/internal/sql/engine"
)

const (
	// maxBodyBytes bounds a JSON request. It holds a revert of 100,000 commits; a larger script uses /session.
	maxBodyBytes = 4 << 20
	// maxAnonymousBodyBytes bounds a login.
	maxAnonymousBodyBytes = 4 << 10
	// defaultLimit is the length of a page of a list or a query result.
	defaultLimit = 1000
	// transferTimeout bounds the transfer of a JSON request or response, and a stall in an upload.
	transferTimeout = time.Minute

	// A download reports its outcome in one of these trailers, as JSON, if the request has "TE: trailers".
	resultTrailer = "Meshdb-Result"
	errorTrailer  = "Meshdb-Error"

	// userHeader is the request's mesh_user, percent-encoded.
	userHeader = "Meshdb-User"
)

// call is one request and its response.
type call struct {
	http.ResponseWriter
	request *http.Request
	// account and privileges are zero before authentication.
	account    engine.Account
	privileges engine.Privileges
	user       string // the application user
	// listings is nil unless the caller has a login.
	listings *conflict.ConnectionListings
	// listingReceipts describes the listings of conflicts that the response holds.
	listingReceipts []conflict.ListingReceipt
	// hasWritten is true once the status can no longer change.
	hasWritten bool
	err        error // of the routed handler
}

type handler func(*call) error

// respond adapts a function whose result is the JSON response.
func respond[Response any](handle func(*call) (Response, error)) handler {
	return func(c *call) error {
		response, err := handle(c)
		if err == nil {
			c.writeJSON(http.StatusOK, response)
		}
		return err
	}
}

// respondToBody is respond for a function that takes the JSON request.
func respondToBody[Request, Response any](handle func(*call, Request) (Response, error)) handler {
	return respond(func(c *call) (response Response, err error) {
		var request Request
		if err := c.readJSON(&request); err != nil {
			return response, err
		}
		return handle(c, request)
	})
}

func adaptHandler(standard http.Handler) handler {
	return func(c *call) error {
		standard.ServeHTTP(c, c.request)
		return nil
	}
}

func (c *call) Write(data []byte) (int, error) {
	c.hasWritten = true
	return c.ResponseWriter.Write(data)
}

// Unwrap lets http.ResponseController reach the connection.
func (c *call) Unwrap() http.ResponseWriter { return c.ResponseWriter }

func (c *call) getContext() context.Context { return c.request.Context() }

// readUser sets the application user from userHeader.
func (c *call) readUser() (err error) {
	if c.user, err = url.PathUnescape(c.request.Header.Get(userHeader)); err == nil {
		err = commit.ValidateUser(c.user)
	}
	if err != nil {
		return classInvalidInput.newError("header %s: %v", userHeader, err)
	}
	return nil
}

// getAuthor returns the commit.Header.Author of the request's commits.
func (c *call) getAuthor() string { return c.privileges.FormatAuthor(c.user) }

func (c *call) getBearerToken() string {
	scheme, token, _ := strings.Cut(c.request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return token
}

// setReadTimeout bounds the following reads, and returns a function that lifts the bound. A deadline that
// stayed would cancel a long request.
func (c *call) setReadTimeout() (clearTimeout func()) {
	controller := http.NewResponseController(c)
	_ = controller.SetReadDeadline(time.Now().Add(transferTimeout))
	return func() { _ = controller.SetReadDeadline(time.Time{}) }
}

// Read reads an uploaded stream, and fails if it stalls.
func (c *call) Read(buffer []byte) (int, error) {
	defer c.setReadTimeout()()
	count, err := c.request.Body.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = classInvalidInput.newError("read the request body: %v", err)
	}
	return count, err
}

// readJSON decodes the body, which can be empty.
func (c *call) readJSON(request any) error {
	defer c.setReadTimeout()()
	limit := int64(maxBodyBytes)
	if c.account.Name == "" {
		limit = maxAnonymousBodyBytes
	}
	body, err := io.ReadAll(http.MaxBytesReader(c.ResponseWriter, c.request.Body, limit))
	if err == nil && len(bytes.TrimSpace(body)) > 0 {
		err = decodeJSON(body, request)
	}
	if err == nil {
		return nil
	}
	failure := classifyError(err, classInvalidInput)
	failure.Message = "invalid JSON request: " + failure.Message
	return failure
}

func (c *call) beginJSON() {
	_ = http.NewResponseController(c).SetWriteDeadline(time.Now().Add(transferTimeout))
	c.Header().Set("Content-Type", "application/json")
}

func (c *call) writeJSON(status int, response any) {
	c.beginJSON()
	c.WriteHeader(status)
	// Only a lost connection fails this, and then the error cannot be reported.
	_ = json.NewEncoder(c).Encode(response)
}

// abortWrites fails the current write of the response and all later ones. It can be called from any goroutine.
func (c *call) abortWrites() { _ = http.NewResponseController(c).SetWriteDeadline(time.Now()) }

func (c *call) writeError(failure *Error) {
	switch {
	case !c.hasWritten:
		c.writeJSON(failure.Status, errorResponse{failure})
	case !c.request.ProtoAtLeast(1, 1):
		c.resetConnection() // an orderly close is the end of a whole body in HTTP/1.0
	case c.request.Header.Get("TE") == "trailers":
		c.setTrailer(errorTrailer, failure)
	default:
		// A client that reads no trailer must not take a partial download for a whole one.
		panic(http.ErrAbortHandler)
	}
}

func (c *call) resetConnection() {
	socket, _, err := http.NewResponseController(c).Hijack()
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	if encrypted, isEncrypted := socket.(*tls.Conn); isEncrypted {
		socket = encrypted.NetConn()
	}
	if lingering, isTCP := socket.(*net.TCPConn); isTCP {
		_ = lingering.SetLinger(0) // it fails only if the connection is lost already
	}
	_ = socket.Close()
}

// beginDownload precedes the first write of a response that ends with setTrailer.
func (c *call) beginDownload(contentType string) {
	c.Header().Set("Content-Type", contentType)
	c.Header().Set("Trailer", resultTrailer+", "+errorTrailer)
}

func (c *call) setTrailer(name string, content any) {
	encoded, _ := json.Marshal(content)
	c.Header().Set(name, string(encoded))
}
