// Package console serves the web console: a static page whose ES modules, in assets, are a client of the JSON API.
//
// Invariants:
//   - Nothing that this package serves depends on the node. All data comes from the API, with a bearer token.
//   - The page loads nothing from another origin, and cannot parse a string as HTML (contentSecurityPolicy).
package console

import (
	"embed"
	"io/fs"
	"net/http"
	"path"
	"strings"
)

//go:embed index.html
var page []byte

//go:embed assets
var assets embed.FS

// assetPrefix followed by a name in assets is that file's URL path.
const assetPrefix = "/console/"

// contentSecurityPolicy allows no Trusted Types policy, so an assignment to innerHTML throws.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// contentTypes replaces mime.TypeByExtension, whose results depend on the host's configuration.
var contentTypes = map[string]string{
	".css": "text/css; charset=utf-8",
	".js":  "text/javascript; charset=utf-8",
	".svg": "image/svg+xml",
}

// NewHandler returns a handler that serves the console to browsers, and passes every other request to api.
func NewHandler(api http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isPageRequest(request) {
			// A navigation carries no token, so it has the API's status for that. Browsers still render the body.
			writer.Header().Set("WWW-Authenticate", "Bearer")
			writeContent(writer, http.StatusUnauthorized, "text/html; charset=utf-8", page)
		} else if content, found := findAsset(request); found {
			writeContent(writer, http.StatusOK, contentTypes[path.Ext(request.URL.Path)], content)
		} else {
			api.ServeHTTP(writer, request)
		}
	})
}

func isPageRequest(request *http.Request) bool {
	return request.Method == http.MethodGet && request.URL.Path == "/" && strings.Contains(request.Header.Get("Accept"), "text/html")
}

func findAsset(request *http.Request) (content []byte, found bool) {
	name, hasPrefix := strings.CutPrefix(request.URL.Path, assetPrefix)
	if !hasPrefix || request.Method != http.MethodGet {
		return nil, false
	}
	content, err := fs.ReadFile(assets, name)
	return content, err == nil
}

func writeContent(writer http.ResponseWriter, status int, contentType string, content []byte) {
	header := writer.Header()
	header.Set("Content-Type", contentType)
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	// An upgraded node must not run its predecessor's modules.
	header.Set("Cache-Control", "no-store")
	writer.WriteHeader(status)
	// Only a lost connection fails the write.
	_, _ = writer.Write(content)
}
