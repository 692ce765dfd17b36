package web

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
)

func TestEachPageLoadsOnlyFilesOfThisRepository(t *testing.T) {
	for _, prefix := range []string{"", "/shows"} {
		checkPagesUnder(t, prefix)
	}
}

// checkPagesUnder loads the pages as from behind a proxy that takes a prefix off each path.
func checkPagesUnder(t *testing.T, prefix string) {
	mux := http.NewServeMux()
	Mount(mux, ledger.NewMirror(), func() ledger.Directory { return ledger.Directory{} })
	site := httptest.NewServer(http.StripPrefix(prefix, mux))
	defer site.Close()
	get := func(path string) (finalPath, body string) {
		response, err := site.Client().Get(site.URL + path)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		if caching := response.Header.Get("Cache-Control"); response.StatusCode != http.StatusOK || !strings.Contains(caching, "max-age") {
			t.Errorf("%s is a %d, with Cache-Control %q", path, response.StatusCode, caching)
		}
		return response.Request.URL.RequestURI(), string(text)
	}
	for _, page := range []string{"/", "/watch/room", "/studio", "/status"} {
		_, html := get(prefix + page)
		for attribute, allowed := range map[string]string{`src="([^"]*)"`: `\w+\.js`, `href="([^":]*)"`: `[\w/]+\.(js|css|json)`} {
			for _, file := range regexp.MustCompile(attribute).FindAllStringSubmatch(html, -1) {
				loaded := (&url.URL{Path: prefix + page}).ResolveReference(&url.URL{Path: file[1]}).Path
				if !regexp.MustCompile(`^` + prefix + `/static/` + allowed + `$`).MatchString(loaded) {
					t.Fatalf("%s loads %s, which a plain `go build` would lack", prefix+page, file[1])
				}
				get(loaded)
			}
		}
	}
	if got, _ := get(prefix + "/watch/"); got != prefix+"/" {
		t.Errorf("a link with no room leads to %s", got)
	}
	for _, link := range []string{"/watch/room/?replay", "/studio/?a", "/status/?a"} {
		if got, _ := get(prefix + link); got != prefix+strings.Replace(link, "/?", "?", 1) {
			t.Errorf("%s leads to %s", link, got)
		}
	}
}
