package api

import (
	"encoding/json"
	"errors"
	"net/http"

	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
)

// A listing of conflicts permits a resolution to discard their values, so it counts only if its response is sent whole.

// maxUnflushedBytes is the length of the end of a response that is written after its listings are recorded. A client that has
// parsed the response therefore finds them recorded.
const maxUnflushedBytes = 4 << 10

// deferListing adds a listing that the response of c holds.
func (c *call) deferListing(receipt conflict.ListingReceipt) {
	c.listingReceipts = append(c.listingReceipts, receipt)
}

// respondWithListings is respond for a function that can call deferListing.
func respondWithListings[Response any](s *Server, handle func(*call) (Response, error)) handler {
	return func(c *call) error {
		response, err := handle(c)
		if err != nil {
			return err
		} else if len(c.listingReceipts) == 0 || c.request.Method == http.MethodHead {
			c.writeJSON(http.StatusOK, response)
			return nil
		}
		return s.writeListings(c, response)
	}
}

func (s *Server) writeListings(c *call, response any) error {
	body, err := json.Marshal(response)
	if err != nil {
		return err
	}
	c.beginJSON()
	headLength := max(0, len(body)-maxUnflushedBytes)
	if headLength > 0 {
		if _, err := c.Write(body[:headLength]); err != nil || http.NewResponseController(c).Flush() != nil {
			return nil //nolint:nilerr // the connection is lost, so the error cannot be reported
		}
	}
	if err := c.getContext().Err(); err != nil {
		return err
	}
	for _, receipt := range c.listingReceipts {
		if err := s.recordListing(c, receipt); err != nil {
			return err
		}
	}
	_, _ = c.Write(append(body[headLength:], '\n')) // as in writeJSON
	return nil
}

func (s *Server) recordListing(c *call, receipt conflict.ListingReceipt) error {
	source, release, err := s.acquireStore(receipt.BranchName)
	if errors.Is(err, history.ErrNotFound) {
		return nil // the branch was deleted after the listing
	} else if err != nil {
		return err
	}
	defer release()
	view := source.AcquireView()
	defer view.Release()
	return conflict.Viewer{Account: c.account.Name, Connection: c.listings}.RecordListing(view, receipt)
}
