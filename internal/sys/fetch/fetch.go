// Package fetch checks URLs, and reads small documents over HTTP.
package fetch

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"
)

// maxSize is ten minutes of a standard feed. What is beyond it is not read.
const maxSize = 64 << 20

// PeerTimeout is how long a node waits for a small answer from another that may be dead. It allows
// for a new TLS connection between distant sites.
const PeerTimeout = 500 * time.Millisecond

// ParseURL reports whether text is a URL with a host, and with the scheme or its TLS twin: "http" also admits "https".
func ParseURL(text, scheme string) (*url.URL, bool) {
	u, err := url.Parse(text)
	return u, err == nil && u.Host != "" && (u.Scheme == scheme || u.Scheme == scheme+"s")
}

// Get returns the body at url. Any status but 200 is an error.
func Get(ctx context.Context, client *http.Client, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxSize))
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s answers %s: %.200s", url, response.Status, bytes.TrimSpace(body))
	}
	return body, err
}
