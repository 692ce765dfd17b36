package web

import (
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"kiteline.dev/kiteline/internal/ledger"
)

func TestEachPageLoadsOnlyFilesOfThisRepository(t *testing.T) {
	mux := http.NewServeMux()
	Mount(mux, ledger.NewMirror(), func() ledger.Directory { return ledger.Directory{} })
	site := httptest.NewServer(mux)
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
		_, html := get(page)
		for _, script := range regexp.MustCompile(`src="([^"]*)"`).FindAllStringSubmatch(html, -1) {
			if !regexp.MustCompile(`^/static/\w+\.js$`).MatchString(script[1]) {
				t.Fatalf("%s loads %s, which a plain `go build` would lack", page, script[1])
			}
			get(script[1])
		}
	}
	for _, link := range []string{"/watch/room/?replay", "/studio/?a", "/status/?a"} {
		if got, _ := get(link); got != strings.Replace(link, "/?", "?", 1) {
			t.Errorf("%s leads to %s", link, got)
		}
	}
}
