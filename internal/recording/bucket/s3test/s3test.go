// Package s3test is an S3 service in memory, for tests: PUT with If-None-Match, GET with a range, DELETE, and ListObjectsV2 in pages.
package s3test

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kiteline.dev/kiteline/internal/node"
)

// A Server has one bucket. Its fields may be used inside [Server.Locked], or while no request is under way.
type Server struct {
	Objects map[string][]byte
	// Requests counts those that were served, by method. A listing counts as "LIST".
	Requests map[string]int
	// Before sees each whole request first, and may sleep. Unless it returns 0, that status is the answer.
	Before func(method, key string) int
	// Unconditional has it ignore If-None-Match.
	Unconditional bool

	mu  sync.Mutex
	url string
}

// Start runs a server until the test ends, and puts credentials in the environment.
func Start(t testing.TB) *Server {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	s := &Server{Objects: map[string][]byte{}, Requests: map[string]int{}}
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	s.url = server.URL + "/feeds"
	return s
}

// Node returns a node whose flags lead to the bucket.
func (s *Server) Node() *node.Node {
	return &node.Node{Flags: node.Flags{S3: s.url, S3Region: "here"}, Metrics: prometheus.NewRegistry()}
}

// Behind returns a node that reaches the bucket through a gateway, which may answer itself or call the server.
func (s *Server) Behind(t testing.TB, gateway http.HandlerFunc) *node.Node {
	front, n := httptest.NewServer(gateway), s.Node()
	t.Cleanup(front.Close)
	n.S3 = front.URL + "/feeds"
	return n
}

// Refuse answers with one of S3's errors.
func Refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

// Locked calls do between two requests.
func (s *Server) Locked(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	method, key := r.Method, strings.TrimPrefix(r.URL.Path, "/feeds/")
	if key == "" {
		method = "LIST"
	}
	var before func(string, string) int
	if s.Locked(func() { before = s.Before }); before != nil {
		if status := before(method, key); status != 0 {
			w.WriteHeader(status)
			return
		}
	}
	var data []byte
	var found bool
	s.Locked(func() {
		switch s.Requests[method]++; method {
		case http.MethodPut:
			if _, taken := s.Objects[key]; taken && r.Header.Get("If-None-Match") == "*" && !s.Unconditional {
				found = true
			} else {
				s.Objects[key] = body
			}
		case http.MethodDelete:
			delete(s.Objects, key)
		case "LIST":
			data, found = s.list(r.URL.Query()), true
		default:
			data, found = s.Objects[key]
		}
	})
	switch w.Header().Set("ETag", `"0"`); {
	case method == http.MethodPut && found:
		w.WriteHeader(http.StatusPreconditionFailed)
	case method == http.MethodPut:
	case method == http.MethodDelete:
		w.WriteHeader(http.StatusNoContent)
	case found:
		http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(data))
	default:
		Refuse(w, http.StatusNotFound, "NoSuchKey")
	}
}

func (s *Server) list(query url.Values) []byte {
	var names []string
	prefix, after := query.Get("prefix"), cmp.Or(query.Get("continuation-token"), query.Get("start-after"))
	for name := range s.Objects {
		if strings.HasPrefix(name, prefix) && name > after {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	type object struct {
		Key  string
		Size int
	}
	var page struct {
		XMLName               xml.Name `xml:"ListBucketResult"`
		Contents              []object
		IsTruncated           bool
		NextContinuationToken string
	}
	limit, _ := strconv.Atoi(query.Get("max-keys")) // It is 0 if it was not given.
	if limit = cmp.Or(limit, 1000); len(names) > limit {
		names, page.IsTruncated, page.NextContinuationToken = names[:limit], true, names[limit-1]
	}
	for _, name := range names {
		page.Contents = append(page.Contents, object{name, len(s.Objects[name])})
	}
	data, _ := xml.Marshal(page) // Strings always encode.
	return data
}
