package api

import (
	"net/http"
	"slices"
	"strconv"

	"meshdb/internal/history"
	"meshdb/internal/storage/store"
)

// writeLazyValue sends stored bytes, with headers that keep a browser from interpreting them. HEAD fetches nothing from a peer.
func (s *Server) writeLazyValue(c *call) error {
	query, isCheckOnly := c.readParameters(), c.request.Method == http.MethodHead
	content, err := readView(s, query, func(view *store.View) ([]byte, error) {
		return history.LoadRowValue(c.getContext(), view, query.getRowSelector(), c.request.PathValue("sha256"), isCheckOnly)
	})
	if err != nil || isCheckOnly {
		return err
	}
	c.Header().Set("Content-Type", "application/octet-stream")
	c.Header().Set("Content-Length", strconv.Itoa(len(content)))
	c.Header().Set("Content-Disposition", "attachment")
	c.Header().Set("Content-Security-Policy", "default-src 'none'; sandbox")
	const writeBytes = 256 << 10 // each write has its own timeout
	for part := range slices.Chunk(content, writeBytes) {
		if _, err := (deadlineWriter{c}).Write(part); err != nil {
			return err
		}
	}
	return nil
}
