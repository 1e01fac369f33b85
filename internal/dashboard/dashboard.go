// Package dashboard serves a live, read-only web page of a cluster.
//
// The page is embedded and has no build step. It polls the gateway's read routes, whose answers are
// certified, and one route for the managers' own claims, which it labels as such.
package dashboard

import (
	"context"
	"embed"
	"io/fs"
	"net/http"

	"github.com/quorate/quorate/internal/localhttp"
)

//go:embed assets
var assets embed.FS

// contentSecurityPolicy allows only the embedded files and requests to this server. With Trusted Types and no policy,
// the browser refuses to parse any string as markup, so a mistake in the script cannot turn remote text into elements.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// NewDataHandler returns the routes that the page polls: those of gateway, and /v1/status with the document of
// `quorate status --format json`, which getStatus returns. It does not authenticate requests.
func NewDataHandler(gateway http.Handler, getStatus func(context.Context) any) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", gateway)
	mux.HandleFunc("GET /v1/status", func(writer http.ResponseWriter, request *http.Request) {
		localhttp.WriteJSON(writer, http.StatusOK, getStatus(request.Context()))
	})
	return mux
}

// New serves the page, which holds no data and needs no token, and passes the paths under /v1/ to data.
func New(data http.Handler) http.Handler {
	root, _ := fs.Sub(assets, "assets") // The constant is a valid path.
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServerFS(root))
	mux.Handle("/v1/", data)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		mux.ServeHTTP(writer, request)
	})
}
