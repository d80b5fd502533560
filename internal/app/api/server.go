// Package api is a node's JSON API and its Go client. The command line and the web console are both clients.
//
// Invariants:
//   - Only GET /health and the login are answered without a bearer token, and no other work, not even routing,
//     precedes the token's check.
//   - Every failure status has an Error in its body.
//   - The token of the data directory acts as the SQL account root. Any other account can do here only what
//     its SQL privileges allow.
//   - Logs name routes, never paths, queries or bodies, which hold row values.
package api

import (
	"cmp"
	"net/http"
	"net/http/pprof"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"meshdb/internal/app/node"
)

// Prefix starts the path of every JSON endpoint.
const Prefix = "/api/v1"

// Options configures a Server.
type Options struct {
	// EnableProfiling serves /debug/pprof/ to administrators. It is off by default because profiles slow the node.
	EnableProfiling bool
}

// Server is the http.Handler of one node.
type Server struct {
	node   *node.Node
	mux    *http.ServeMux
	logins loginTable
	// resultSlots bounds the large responses of POST /query.
	resultSlots *semaphore.Weighted
	// activeRequests is read-locked by each request, so that Close can wait for them.
	activeRequests sync.RWMutex
	verification   atomic.Pointer[Progress]
}

// NewServer returns the API of a node. It must be closed before the node.
func NewServer(served *node.Node, options Options) *Server {
	s := &Server{node: served, mux: http.NewServeMux(), resultSlots: semaphore.NewWeighted(resultSlotCount)}
	s.addRoutes()
	s.addScopeRoutes()
	s.addRoute("GET /metrics", allowAccount, adaptHandler(newMetricsHandler(served)))
	if options.EnableProfiling {
		s.addRoute("GET /debug/pprof/", allowAdministrator, adaptHandler(http.HandlerFunc(pprof.Index)))
		s.addRoute("GET /debug/pprof/profile", allowAdministrator, adaptHandler(http.HandlerFunc(pprof.Profile)))
		s.addRoute("GET /debug/pprof/trace", allowAdministrator, adaptHandler(http.HandlerFunc(pprof.Trace)))
	}
	return s
}

func (s *Server) addRoutes() {
	for _, route := range []struct {
		method, path string
		authorize    authorizer
		handle       handler
	}{
		{"GET", "/account", allowAccount, respond(s.getAccount)},
		{"POST", "/logout", allowAccount, respondWithoutBody(s.logOut)},
		{"POST", "/password", allowAccount, s.requireReady(respondToBody(s.changePassword))},
		{"GET", "/status", allowAccount, respond(s.getStatus)},
		{"GET", "/members", allowAccount, respond(s.listMembers)},
		{"GET", "/upgrade", allowAccount, respond(s.getUpgradeStatus)},

		// The SQL engine enforces privileges on these.
		{"GET", "/policies", allowAccount, s.requireReady(respond(s.listPolicies))},
		{"GET", "/tables", allowAccount, s.requireReady(respond(s.listTables))},
		{"POST", "/query", allowAccount, s.requireReady(s.answerQuery)},
		{"POST", "/session", allowAccount, s.requireReady(s.runSession)},
		{"POST", "/import", allowAccount, s.requireReady(respond(s.importCSV))},
		{"POST", "/export", allowAccount, s.requireReady(s.exportRows)},

		{"GET", "/changes", allowAccount, s.requireReady(respond(s.listChanges))}, // it checks the privileges of each table
		{"GET", "/upgrade/shared-tables", s.allowNodeReader, s.requireStore(respond(s.listUpdatedSharedTables))},
		{"GET", "/digest", s.allowNodeReader, s.requireStore(respond(s.computeDigest))},
		{"GET", "/commits", s.allowReader, s.requireReady(respond(s.listCommits))},
		{"GET", "/commits/{id}", s.allowReader, s.requireReady(respond(s.showCommit))},
		{"GET", "/commit-summaries", s.allowReader, s.requireReady(respond(s.summarizeCommits))},
		{"GET", "/commits/{id}/review", s.allowReader, s.requireReady(respond(s.getReview))},
		{"GET", "/diff", s.allowReader, s.requireReady(respond(s.diffCommits))},
		{"GET", "/related-rows", s.allowReader, s.requireReady(respond(s.listRelatedRows))},
		{"GET", "/past-row", s.allowReader, s.requireReady(respond(s.findPastRow))},
		{"GET", "/history", s.allowReader, s.requireReady(s.writeRowHistory)},
		{"GET", "/values/{sha256}", s.allowReader, s.requireReady(s.writeLazyValue)},
		{"GET", "/conflicts", s.allowReader, s.requireReady(respondWithListings(s, s.listConflicts))},
		{"GET", "/conflicts/{id}", s.allowReader, s.requireReady(respondWithListings(s, s.getConflict))},
		{"GET", "/branches", allowAccount, s.requireReady(respond(s.listBranches))},
		{"GET", "/branches/{name}/diff", s.allowReader, s.requireReady(respond(s.diffBranch))},

		{"POST", "/policies", allowCaller("mesh_set_policy"), s.requireReady(respondToBody(s.setPolicy))},
		{"POST", "/local-tables", allowCaller("mesh_set_local"), s.requireReady(respondToBody(s.setLocalTables))},
		{"POST", "/revert", allowCaller("mesh_revert"), s.requireReady(respondToBody(s.revertCommits))},
		{"POST", "/commits/{id}/review", allowCaller("mesh_mark_reviewed"), s.requireReady(respondToBody(s.markReviewed))},
		{"POST", "/conflicts/resolve", allowAccount, s.requireReady(respondToBody(s.resolveConflicts))}, // see authorizeResolution
		{"POST", "/conflicts/{id}/resolve", allowAccount, s.requireReady(respondToBody(s.resolveConflict))},
		{"POST", "/branches", allowCaller("mesh_branch"), s.requireReady(respondToBody(s.createBranch))},
		{"POST", "/branches/{name}/refresh", allowCaller("mesh_branch_refresh"), s.requireReady(respondWithoutBody(s.refreshBranch))},
		{"DELETE", "/branches/{name}", allowCaller("mesh_branch_delete"), s.requireReady(respondWithoutBody(s.deleteBranch))},
		{"POST", "/branches/{name}/merge", allowCaller("mesh_merge"), s.requireReady(respondToBody(s.mergeBranch))},

		{"POST", "/prefetch", allowAccount, s.requireReady(respondToBody(s.prefetchValues))}, // a peer needs an administrator
		{"POST", "/sync", allowAdministrator, s.requireStore(respondToBody(s.syncWithPeer))},
		{"POST", "/accept-loss", allowAdministrator, s.requireStore(respondWithoutBody(s.acceptLoss))},
		{"GET", "/invitations", allowAdministrator, s.requireReady(respond(s.listInvitations))},
		{"POST", "/invitations", allowAdministrator, s.requireReady(respondToBody(s.createInvitation))},
		{"POST", "/members/{name}/revoke", allowAdministrator, s.requireReady(respondWithoutBody(s.revokeMember))},
		{"POST", "/members/{name}/bundle", allowAdministrator, s.requireStore(s.writeBundle)},
		{"POST", "/upgrade/finalize", allowAdministrator, s.requireReady(respondToBody(s.finalizeUpgrade))},
		{"POST", "/bundles", allowAdministrator, s.requireStore(respond(s.applyBundle))},
		{"POST", "/gc", allowAdministrator, s.requireReady(respondToBody(s.collectGarbage))},
		{"POST", "/verify", allowAdministrator, respondWithoutBody(s.verifyStore)},
		{"GET", "/metrics-token", allowAdministrator, respond(s.getMetricsToken)},
		{"POST", "/recovery-key", allowAdministrator, s.requireReady(respondToBody(s.setRecoveryKey))},
		{"POST", "/backup", allowAdministrator, s.requireReady(respondToBody(s.writeBackup))},
	} {
		s.addRoute(route.method+" "+Prefix+route.path, route.authorize, route.handle)
	}
}

func (s *Server) addRoute(pattern string, authorize authorizer, handle handler) {
	s.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		// Only ServeHTTP reaches the mux, and it passes the call as the writer.
		routed := writer.(*call)
		routed.request = request
		if routed.err = cmp.Or(authorize(routed), routed.checkQueryParameters(), routed.readUser()); routed.err == nil {
			routed.err = handle(routed)
		}
	})
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	// Otherwise net/http reads the rest of a streamed body before it sends a response, even a refusal.
	if request.ContentLength < 0 {
		_ = http.NewResponseController(writer).EnableFullDuplex()
		writer.Header().Set("Connection", "close")
	}
	current := &call{ResponseWriter: writer, request: request}
	if err := s.dispatch(current); err != nil {
		failure := classifyError(err, classInternal)
		if failure.Code == classInternal.code && request.Context().Err() == nil {
			s.node.GetLogger().Error("API request failed", "route", current.request.Pattern, "error", err)
		}
		current.writeError(failure)
	}
}

func (s *Server) dispatch(c *call) error {
	if !s.activeRequests.TryRLock() {
		return classUnavailable.newError("the node is shutting down")
	}
	defer s.activeRequests.RUnlock()
	switch c.request.Method + " " + c.request.URL.Path {
	case "GET /health", "HEAD /health":
		return respond(s.checkHealth)(c)
	case "POST " + Prefix + "/login":
		return respondToBody(s.logIn)(c)
	}
	if err := s.authenticate(c); err != nil && !s.isAuthorizedScrape(c) {
		c.Header().Set("WWW-Authenticate", "Bearer")
		return err
	}
	if _, pattern := s.mux.Handler(c.request); pattern == "" {
		return s.explainMissingRoute(c)
	}
	s.mux.ServeHTTP(c, c.request)
	return c.err
}

// explainMissingRoute replaces the mux's plain-text answers.
func (s *Server) explainMissingRoute(c *call) error {
	var allowed []string
	for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodDelete} {
		if _, pattern := s.mux.Handler(&http.Request{Method: method, URL: c.request.URL}); pattern != "" {
			allowed = append(allowed, method)
		}
	}
	if allowed == nil {
		return classNotFound.newError("no endpoint has the path %.200q", c.request.URL.Path)
	}
	c.Header().Set("Allow", strings.Join(allowed, ", "))
	return classMethodNotAllowed.newError("this endpoint accepts %s, not %.20s", strings.Join(allowed, " or "), c.request.Method)
}

func (s *Server) requireReady(handle handler) handler {
	return func(c *call) error {
		if err := s.node.WaitUntilReady(c.getContext()); err != nil {
			return err
		}
		return handle(c)
	}
}

// Close waits for the running requests and refuses later ones. The caller first closes their connections.
func (s *Server) Close() { s.activeRequests.Lock() }
