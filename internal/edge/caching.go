package edge

import "net/http"

// How long a cache in front of us may keep each kind of answer. Each has a max-age,
// since some CDNs read nothing else, and keep an answer without one for an hour.
const (
	forever = "public, max-age=31536000, immutable"
	// A blocking reload's URL names a moment, so a crowd can share its answer. But video.js
	// asks for one such URL until the playlist has grown, and stalls for as long as anyone keeps that.
	briefly = "public, max-age=0, s-maxage=1"
	never   = "no-cache, max-age=0"
	// A multivariant playlist has the viewer's token in the URLs of its backups.
	personal = "private, no-store, max-age=0"
	// What is missing now may exist in a moment.
	refusedForNow = "no-store, max-age=0"
)

// uncachedRefusals marks the refusals that net/http writes by itself, such as those of an unknown path or a bad range.
func uncachedRefusals(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { next.ServeHTTP(refusalMarker{w}, r) })
}

type refusalMarker struct{ http.ResponseWriter }

func (w refusalMarker) WriteHeader(status int) {
	if status >= http.StatusBadRequest && status != http.StatusConflict { // See notLive.
		w.Header().Set("Cache-Control", refusedForNow)
	}
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap is for http.ResponseController.
func (w refusalMarker) Unwrap() http.ResponseWriter { return w.ResponseWriter }
