package main

import (
	"net/http"
	"path"
	"strings"
	"time"
)

// lifetime returns the Cache-Control that docs/guides/viewers.md gives an answer for a file of the feed.
func lifetime(file string, status int) string {
	switch {
	case status == http.StatusConflict: // not_live
		return "public, max-age=0, s-maxage=1"
	case status >= http.StatusBadRequest:
		return "no-store, max-age=0"
	case strings.Contains(file, "_HLS_part="):
		return "public, max-age=0, s-maxage=1"
	case strings.HasPrefix(file, "thumbnail.jpg"):
		return "public, max-age=1"
	case path.Base(file) == "init.mp4" || path.Ext(file) == ".m4s":
		return "public, max-age=31536000, immutable"
	}
	return "no-cache, max-age=0"
}

// wantLifetime wants an edge to let caches keep an answer for just as long as it stays true.
func (r *room) wantLifetime(file string, resp response) {
	if resp.status != 0 && !r.old.Load() {
		got := resp.header.Get("Cache-Control")
		want := lifetime(file, resp.status)
		ok := got == want
		if r.pass != "" && strings.HasSuffix(want, "immutable") { // Its lifetime ends with its token.
			age, err := time.ParseDuration(strings.TrimPrefix(got, "public, must-revalidate, max-age=") + "s")
			ok = err == nil && age <= passLife+time.Second
		}
		r.expect("lifetimes", ok, "a %d for %s of room %s has Cache-Control %q", resp.status, file, r.log.ID, got)
	}
}
