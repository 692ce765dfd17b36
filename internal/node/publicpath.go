package node

import (
	"net/http"
	"net/url"
	"strings"
)

// UnderPublicPath puts the path of the node's public URL, if that has one, before the Location of a WHIP session. A proxy takes that
// path off each request, so no handler knows of it. A relative Location would need none, but some encoders resolve it against the root.
//
// An encoder may also have reached the node without the proxy, so the session's URL is served with the path too.
func (f *Flags) UnderPublicPath(next http.Handler) http.Handler {
	public, err := url.Parse(f.url())
	if err != nil || public.Path == "" {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case !strings.HasSuffix(r.URL.Path, "/whip"):
			next.ServeHTTP(w, r)
		case strings.HasPrefix(r.URL.Path, public.Path+"/v1/rooms/"):
			http.StripPrefix(public.Path, next).ServeHTTP(locationPrefixer{w, public.EscapedPath()}, r)
		default:
			next.ServeHTTP(locationPrefixer{w, public.EscapedPath()}, r)
		}
	})
}

type locationPrefixer struct {
	http.ResponseWriter
	path string
}

func (w locationPrefixer) WriteHeader(status int) {
	if location := w.Header().Get("Location"); strings.HasPrefix(location, "/") {
		w.Header().Set("Location", w.path+location)
	}
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap is for http.ResponseController.
func (w locationPrefixer) Unwrap() http.ResponseWriter { return w.ResponseWriter }
