package console

import (
	"io/fs"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// apiStatus marks a response of the wrapped handler.
const apiStatus = http.StatusTeapot

func sendRequest(method, path, accept string) *httptest.ResponseRecorder {
	handler := NewHandler(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(apiStatus) }))
	request, response := httptest.NewRequest(method, path, nil), httptest.NewRecorder()
	request.Header.Set("Accept", accept)
	handler.ServeHTTP(response, request)
	return response
}

func TestPageHasTheStatusOfAMissingToken(t *testing.T) {
	response := sendRequest(http.MethodGet, "/", "text/html,*/*")
	require.Equal(t, http.StatusUnauthorized, response.Code)
	require.Equal(t, page, response.Body.Bytes())
	require.Equal(t, contentSecurityPolicy, response.Header().Get("Content-Security-Policy"))
}

func TestEveryAssetIsServedWithAContentType(t *testing.T) {
	require.NoError(t, fs.WalkDir(assets, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			response := sendRequest(http.MethodGet, assetPrefix+name, "*/*")
			require.Equal(t, http.StatusOK, response.Code, name)
			require.NotEmpty(t, response.Header().Get("Content-Type"), name)
		}
		return err
	}))
}

func TestOtherRequestsReachTheAPI(t *testing.T) {
	require.Equal(t, apiStatus, sendRequest(http.MethodGet, "/", "*/*").Code)
	for _, path := range []string{"/", "/console/assets/main.js"} {
		require.Equal(t, apiStatus, sendRequest(http.MethodPost, path, "text/html").Code, path)
	}
	for _, path := range []string{"/unknown", "/api/v1/status", "/console/", "/console/assets", "/console/assets/missing.js", "/console/assets/../index.html"} {
		require.Equal(t, apiStatus, sendRequest(http.MethodGet, path, "text/html").Code, path)
	}
}
