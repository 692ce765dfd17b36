// Package web holds the pages, which are built into the binary: the studio, the
// watch page and the operator's status page. They hold no secret. A token comes
// in a link's fragment, which a browser sends to nobody.
package web

import (
	"embed"
	"encoding/json"
	"net/http"
	"net/url"
	"path"

	"kiteline.dev/kiteline/internal/ledger"
)

//go:embed static
var embedded embed.FS

// policy keeps a guest's name from ever running as a script, and other sites
// from framing the host's buttons.
const policy = "script-src 'self'; worker-src blob:; object-src 'none'; base-uri 'none'; frame-ancestors 'self'"

// caching lets a CDN take a crowd's requests for the pages, and still show an upgrade soon.
const caching = "max-age=60"

// Mount adds the pages to mux, with the files that they load.
func Mount(mux *http.ServeMux, cell *ledger.Mirror, directory func() ledger.Directory) {
	files := http.FileServerFS(embedded)
	mux.HandleFunc("GET /static/", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*") // other sites may import the client
		w.Header().Set("Content-Security-Policy", policy)  // the pages are here too
		w.Header().Set("Cache-Control", caching)
		files.ServeHTTP(w, r)
	})
	// A page learns from us where else to turn. Were that in its link, whoever
	// wrote the link could have a token sent to them.
	mux.HandleFunc("GET /static/cell.json", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "max-age=5")
		w.Header().Set("Access-Control-Allow-Origin", "*") // a page asks another node when its own is gone
		_ = json.NewEncoder(w).Encode(addressesOf(cell, directory()))
	})
	mux.Handle("GET /{$}", page("index"))
	mux.HandleFunc("GET /watch/{$}", func(w http.ResponseWriter, _ *http.Request) { redirect(w, "../", http.StatusFound) })
	for route, name := range map[string]string{"/watch/{room}": "watch", "/studio": "studio", "/status": "status"} {
		mux.Handle("GET "+route, page(name))
		mux.HandleFunc("GET "+route+"/{$}", dropTrailingSlash)
	}
}

func page(name string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("Cache-Control", caching)
		http.ServeFileFS(w, r, embedded, "static/"+name+".html")
	}
}

func dropTrailingSlash(w http.ResponseWriter, r *http.Request) {
	to := url.URL{Path: "../" + path.Base(r.URL.Path), RawQuery: r.URL.RawQuery}
	redirect(w, to.String(), http.StatusMovedPermanently)
}

// redirect leaves its target relative, as [http.Redirect] would not. A proxy may serve the pages under a path.
func redirect(w http.ResponseWriter, to string, status int) {
	w.Header().Set("Location", to)
	w.WriteHeader(status)
}

// addresses are the service's public addresses. Those of the cell that serves the page come first.
type addresses struct {
	Control []string `json:"control"`
	// Fallback has the members of a cell that has API nodes, for a client to ask if none in Control answers.
	Fallback []string `json:"fallback,omitempty"`
	Edges    []string `json:"edges"`
	// Others has the control nodes of each other cell, by its name, for a page whose room is there.
	Others map[string][]string `json:"others"`
}

func addressesOf(cell *ledger.Mirror, d ledger.Directory) addresses {
	a := addresses{Control: urls(cell, ledger.Control), Edges: urls(cell, ledger.Edge), Others: map[string][]string{}}
	if own := ledger.ControlURLsOf(cell.Nodes(ledger.Control)); len(own.Fallback) > 0 {
		a.Control, a.Fallback = own.Listed(), own.Fallback
	}
	for _, c := range d.Others() {
		a.Others[c.Name] = c.URLs(ledger.Control)
		a.Control, a.Edges = append(a.Control, a.Others[c.Name]...), append(a.Edges, c.URLs(ledger.Edge)...)
	}
	return a
}

// urls lists a role's public addresses, those that are up first.
func urls(cell *ledger.Mirror, role ledger.Role) []string {
	up, others := []string{}, []string{}
	for _, n := range cell.Nodes(role) {
		if n.State == ledger.Up {
			up = append(up, n.URL)
		} else {
			others = append(others, n.URL)
		}
	}
	return append(up, others...)
}
