// Package explorer serves the embedded block explorer.
//
// A page of the state shows one height, which its cards name, and moves to a later one only as a whole. An
// open raffle does so by itself. On a latest page, "Show more" for items and listings moves the page. A page
// at a past height omits listings and orders. During a stall, the explorer says so and shows the last sealed
// state.
//
// assets/explorer.js is generated from sdk/explorer by `npm run bundle` in sdk. It is committed, so
// that building the binary needs no Node.js.
package explorer

import (
	"embed"
	"net/http"
	"net/url"
	"path"
	"strings"
)

const pathPrefix = "/explorer/"

// contentSecurityPolicy allows only the embedded files and the gateway's own API. Trusted Types
// without any policy make the browser reject every conversion of a string to markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed assets
var assets embed.FS

// Mount returns a handler that serves the explorer under /explorer/, redirects / there, and passes
// every other request to api.
func Mount(api http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		name, isAsset := strings.CutPrefix(request.URL.Path, pathPrefix)
		switch {
		case request.Method != http.MethodGet && request.Method != http.MethodHead:
			api.ServeHTTP(writer, request)
		case isAsset:
			header := writer.Header()
			header.Set("Content-Security-Policy", contentSecurityPolicy)
			header.Set("X-Content-Type-Options", "nosniff")
			header.Set("Cache-Control", "no-cache")
			http.ServeFileFS(writer, request, assets, path.Join("assets", name))
		case name == "/" || name+"/" == pathPrefix:
			// A relative Location keeps a proxy's path prefix, and http.Redirect would make it absolute.
			// The query can pin the genesis.
			location := url.URL{Path: pathPrefix[1:], RawQuery: request.URL.RawQuery}
			writer.Header().Set("Location", location.String())
			writer.WriteHeader(http.StatusFound)
		default:
			api.ServeHTTP(writer, request)
		}
	})
}
