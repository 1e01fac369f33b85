// Package dashboard serves a live, read-only web page of a cluster.
//
// The page is embedded and has no build step. It opens one stream for the view in its address. This package watches the
// queries of that view through the verifying client, sorts and pages their results, and sends each section that has changed.
package dashboard

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed assets
var assets embed.FS

// contentSecurityPolicy allows only the embedded files and requests to this server. With Trusted Types and no policy,
// the browser refuses to parse any string as markup, so a mistake in the script cannot turn remote text into elements.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// New serves the page, which holds no data and needs no token, and passes the requests for a view to streams.
func New(streams http.Handler) http.Handler {
	root, _ := fs.Sub(assets, "assets") // The constant is a valid path.
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(root))
	mux.Handle("GET /v1/view", streams)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		mux.ServeHTTP(writer, request)
	})
}
