// Package page is a control centre's web page. Its files hold no data: the page calls the API with a
// token that its user enters.
package page

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed files
var embeddedFiles embed.FS

// ExtensionPath is the module that adds the testbed's controls. A centre's own is empty.
const ExtensionPath = "/page/extension.js"

// AddRoutes serves the page at / and its other files under /page/.
func AddRoutes(routes *http.ServeMux) {
	files, _ := fs.Sub(embeddedFiles, "files") // The path is valid.
	serveFile := func(writer http.ResponseWriter, request *http.Request, name string) {
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'; base-uri 'none'")
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-cache")
		http.ServeFileFS(writer, request, files, name)
	}
	routes.HandleFunc("GET /{$}", func(writer http.ResponseWriter, request *http.Request) { serveFile(writer, request, "index.html") })
	routes.HandleFunc("GET /page/{name}", func(writer http.ResponseWriter, request *http.Request) {
		serveFile(writer, request, request.PathValue("name"))
	})
}
