// Package web holds the pages, which are built into the binary.
package web

import (
	"embed"
	"net/http"
)

// static/vendor is filled from npm by `make build`. Without it the binary still
// builds, and the page says what it lacks.
//
//go:embed static
var embedded embed.FS

// Mount adds the watch page to mux, at /watch/ROOM, with the files that it loads.
func Mount(mux *http.ServeMux) {
	files := http.FileServerFS(embedded)
	mux.HandleFunc("GET /static/", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*") // other sites may import the client
		files.ServeHTTP(w, r)
	})
	mux.HandleFunc("GET /watch/{room}", func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, embedded, "static/watch.html")
	})
}
