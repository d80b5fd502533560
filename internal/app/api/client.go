package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
)

// Client calls the API of one node. It is safe for concurrent use.
type Client struct {
	// User is the application user of the commits that requests make. It must not change during a request.
	User string

	baseURL string
	token   string
	client  *http.Client
}

// NewClient returns a client of the node at baseURL, such as "http://127.0.0.1:8470".
func NewClient(baseURL, token string, transport http.RoundTripper) *Client {
	return &Client{baseURL: baseURL, token: token, client: &http.Client{Transport: transport}}
}

// Send makes a request to an absolute path. A failure status is returned as an *Error; otherwise the caller
// closes the response's body.
func (c *Client) Send(ctx context.Context, method, path string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	request.Header.Set("TE", "trailers")
	if c.User != "" {
		request.Header.Set(userHeader, url.PathEscape(c.User))
	}
	response, err := c.client.Do(request)
	if err != nil || response.StatusCode < http.StatusBadRequest {
		return response, err
	}
	defer response.Body.Close()
	var failure errorResponse
	if err := json.NewDecoder(response.Body).Decode(&failure); err != nil || failure.Error == nil {
		return nil, fmt.Errorf("%s answered %s without an error object", c.baseURL, response.Status)
	}
	failure.Error.Status = response.StatusCode
	return nil, failure.Error
}

// Call sends request, unless it is nil, as JSON to a path under Prefix, and decodes the response into result,
// unless that is nil.
func (c *Client) Call(ctx context.Context, method, path string, request, result any) error {
	response, err := c.sendJSON(ctx, method, path, request)
	if err != nil {
		return err
	}
	return decodeResponse(response, result)
}

// Upload posts a stream to a path under Prefix, and decodes the response into result.
func (c *Client) Upload(ctx context.Context, path string, input io.Reader, result any) error {
	response, err := c.Send(ctx, http.MethodPost, Prefix+path, input)
	if err != nil {
		return err
	}
	return decodeResponse(response, result)
}

// Download posts request to a path under Prefix, copies the response to output, and decodes its closing report
// into result. After an error, output can hold a part of the response.
func (c *Client) Download(ctx context.Context, path string, request any, output io.Writer, result any) error {
	response, err := c.sendJSON(ctx, http.MethodPost, path, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err := io.Copy(output, response.Body); err != nil {
		return err
	}
	if text := response.Trailer.Get(errorTrailer); text != "" {
		failure := new(Error)
		return cmp.Or(json.Unmarshal([]byte(text), failure), error(failure))
	}
	return json.Unmarshal([]byte(response.Trailer.Get(resultTrailer)), result)
}

func (c *Client) sendJSON(ctx context.Context, method, path string, request any) (*http.Response, error) {
	var body bytes.Buffer
	if request != nil {
		if err := json.NewEncoder(&body).Encode(request); err != nil {
			return nil, err
		}
	}
	return c.Send(ctx, method, Prefix+path, &body)
}

func decodeResponse(response *http.Response, result any) error {
	defer response.Body.Close()
	// Reading to the end lets the transport reuse the connection.
	content, err := io.ReadAll(response.Body)
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(content, result)
}

// CheckHealth returns nil if the node accepts SQL.
func (c *Client) CheckHealth(ctx context.Context) error {
	response, err := c.Send(ctx, http.MethodGet, "/health", nil)
	if err != nil {
		return err
	}
	return decodeResponse(response, nil)
}

// GetStatus returns the node's status.
func (c *Client) GetStatus(ctx context.Context) (status Status, err error) {
	err = c.Call(ctx, http.MethodGet, "/status", nil, &status)
	return status, err
}

// GetDigest returns the digests of one snapshot of the node.
func (c *Client) GetDigest(ctx context.Context) (digest Digest, err error) {
	err = c.Call(ctx, http.MethodGet, "/digest", nil, &digest)
	return digest, err
}

// GetScopeDigest returns the digests of the named scope's rows, or of all rows if scopeName is empty.
func (c *Client) GetScopeDigest(ctx context.Context, scopeName string) (digest Digest, err error) {
	err = c.Call(ctx, http.MethodGet, "/digest?scope="+url.QueryEscape(scopeName), nil, &digest)
	return digest, err
}

// SyncWith makes the node exchange commits with the member at a sync address.
func (c *Client) SyncWith(ctx context.Context, address string) (SyncResult, error) {
	return c.RequestSync(ctx, SyncRequest{Peer: address})
}

// RequestSync is SyncWith with all options.
func (c *Client) RequestSync(ctx context.Context, request SyncRequest) (result SyncResult, err error) {
	err = c.Call(ctx, http.MethodPost, "/sync", request, &result)
	return result, err
}

// ImportCSV streams a CSV file into a table.
func (c *Client) ImportCSV(ctx context.Context, request ImportRequest, input io.Reader) (result ImportResult, err error) {
	query := request.getParameters()
	query.Set("table", request.Table)
	query.Set("encoding", request.Encoding)
	query.Set("date_order", request.DateOrder)
	query.Set("decimal_separator", request.DecimalSeparator)
	err = c.Upload(ctx, "/import?"+query.Encode(), input, &result)
	return result, err
}

func (t Target) getParameters() url.Values {
	return url.Values{"database": {t.Database}, "branch": {t.Branch}}
}
