// Package api is a node's JSON API and its Go client.
package api

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
)

// Prefix starts the path of every JSON endpoint.
const Prefix = "/api/v1"

// Client calls the API of one node. It is safe for concurrent use.
type Client struct {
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
	var body bytes.Buffer
	if request != nil {
		if err := json.NewEncoder(&body).Encode(request); err != nil {
			return err
		}
	}
	response, err := c.Send(ctx, method, Prefix+path, &body)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if result == nil {
		result = new(json.RawMessage)
	}
	return json.NewDecoder(response.Body).Decode(result)
}

// CheckHealth returns nil if the node accepts SQL.
func (c *Client) CheckHealth(ctx context.Context) error {
	response, err := c.Send(ctx, http.MethodGet, "/health", nil)
	if err != nil {
		return err
	}
	return response.Body.Close()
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

// SyncWith makes the node exchange commits with the member at a sync address.
func (c *Client) SyncWith(ctx context.Context, address string) (result SyncResult, err error) {
	err = c.Call(ctx, http.MethodPost, "/sync", SyncRequest{Peer: address}, &result)
	return result, err
}
