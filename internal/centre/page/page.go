// Package page is a control centre's web page. Its files hold no data: the page calls the API with a
// token that its user enters.
package page

import (
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
)

//go:embed files
var embeddedFiles embed.FS

// ExtensionPath is the module that adds the testbed's controls. A centre's own is empty.
const ExtensionPath = "/page/extension.js"

// AddRoutes serves the page at / and its other files under /page/.
func AddRoutes(routes *http.ServeMux) {
	files, _ := fs.Sub(embeddedFiles, "files") // The path is valid.
	addRoute := func(pattern string, serve http.HandlerFunc) {
		routes.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'; base-uri 'none'")
			writer.Header().Set("X-Content-Type-Options", "nosniff")
			writer.Header().Set("Cache-Control", "no-cache")
			serve(writer, request)
		})
	}
	addRoute("GET /{$}", func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(writer, request, files, "index.html")
	})
	addRoute("GET /page/{name}", func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(writer, request, files, request.PathValue("name"))
	})
	addRoute("GET /page/alarm_types.js", serveAlarmTypes)
}

// serveAlarmTypes writes a module whose default export is the list of each alarm.Definition.
func serveAlarmTypes(writer http.ResponseWriter, _ *http.Request) {
	definitions, _ := json.Marshal(alarm.ListDefinitions()) // They hold only strings.
	writer.Header().Set("Content-Type", "text/javascript; charset=utf-8")
	fmt.Fprintf(writer, "export default %s;\n", definitions)
}
