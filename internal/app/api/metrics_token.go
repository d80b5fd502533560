package api

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
)

// MetricsToken is the response of GET /metrics-token.
type MetricsToken struct {
	Token string `json:"token"`
}

// deriveMetricsToken returns a bearer token for /metrics, from which the node's token cannot be computed.
func (s *Server) deriveMetricsToken() string {
	digest := hmac.New(sha256.New, []byte(s.node.Token))
	digest.Write([]byte("metrics"))
	return hex.EncodeToString(digest.Sum(nil))
}

func (s *Server) getMetricsToken(*call) (MetricsToken, error) {
	return MetricsToken{s.deriveMetricsToken()}, nil
}

// isAuthorizedScrape reports whether c requests /metrics with the metrics token.
func (s *Server) isAuthorizedScrape(c *call) bool {
	return c.request.URL.Path == "/metrics" && hmac.Equal([]byte(c.getBearerToken()), []byte(s.deriveMetricsToken()))
}
