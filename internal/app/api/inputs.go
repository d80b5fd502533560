package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// This file refuses the inputs that an endpoint does not take, because a misspelt or misplaced "dry_run" must not commit.

// queryParameterNames lists the query parameters of the endpoints other than GET that take any.
var queryParameterNames = map[string][]string{
	"POST " + Prefix + "/session":           {"database", "branch"},
	"POST " + Prefix + "/import":            {"database", "branch", "table", "encoding", "date_order", "decimal_separator"},
	"DELETE " + Prefix + "/branches/{name}": {"force"},
}

func (c *call) checkQueryParameters() error {
	for name := range c.request.URL.Query() {
		if c.request.Method != http.MethodGet && c.request.Method != http.MethodHead && !slices.Contains(queryParameterNames[c.request.Pattern], name) {
			return classInvalidInput.newError("this endpoint has no query parameter %.40q", name)
		}
	}
	return nil
}

// respondWithoutBody is respond for an endpoint other than GET that reads no body.
func respondWithoutBody[Response any](handle func(*call) (Response, error)) handler {
	return respondToBody(func(c *call, _ struct{}) (Response, error) { return handle(c) })
}

// decodeJSON refuses unknown members, and text that encoding/json would change.
func decodeJSON(text []byte, request any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(request); err != nil {
		return err
	} else if !jsontext.Value(text).IsValid() {
		return errors.New("it is not UTF-8, repeats a member, or has text after its first value")
	}
	return nil
}
