package server

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"meshdb/internal/app/api"
	"meshdb/internal/app/console"
	"meshdb/internal/app/node"
)

// drainTimeout is how long running HTTP requests can continue after a shutdown begins.
const drainTimeout = 2 * time.Second

// httpServer serves a node's API and console. Until attachNode it fails the health check, and other requests wait.
type httpServer struct {
	http.Server
	cancelRequests context.CancelFunc
	// attached is closed once api and nodeHandler are set.
	attached    chan struct{}
	api         *api.Server
	nodeHandler http.Handler
}

func newHTTPServer(logger *slog.Logger) *httpServer {
	ctx, cancel := context.WithCancel(context.Background())
	s := &httpServer{cancelRequests: cancel, attached: make(chan struct{}), Server: http.Server{
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    64 << 10,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}}
	s.Handler = http.HandlerFunc(s.handleRequest)
	return s
}

func (s *httpServer) attachNode(served *node.Node, options api.Options) {
	s.api = api.NewServer(served, options)
	s.nodeHandler = console.NewHandler(s.api)
	close(s.attached)
}

func (s *httpServer) handleRequest(writer http.ResponseWriter, request *http.Request) {
	select {
	case <-s.attached:
	default:
		if request.URL.Path == "/health" {
			api.WriteNotOpen(writer)
			return
		}
	}
	select {
	case <-s.attached:
		s.nodeHandler.ServeHTTP(writer, request)
	case <-request.Context().Done():
		api.WriteNotOpen(writer)
	}
}

// stop lets running requests finish for drainTimeout, and then aborts them.
func (s *httpServer) stop() {
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	_ = s.Shutdown(ctx)
	s.abort()
}

// abort returns once no request uses the node.
func (s *httpServer) abort() {
	s.cancelRequests()
	_ = s.Close()
	if s.api != nil {
		s.api.Close()
	}
}
