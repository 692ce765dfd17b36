package e2e

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// A memoryBucket is a small S3 service in memory: PUT, GET with a range, DELETE and ListObjectsV2.
type memoryBucket struct {
	URL string
	// delay holds up every request, in nanoseconds.
	delay atomic.Int64

	mu      sync.Mutex
	objects map[string][]byte
	deleted int
}

func startMemoryBucket(t *testing.T) *memoryBucket {
	b := &memoryBucket{objects: map[string][]byte{}}
	server := httptest.NewServer(b)
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	b.URL = server.URL + "/feeds"
	return b
}

func (b *memoryBucket) counts() (objects, deleted int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.objects), b.deleted
}

func (b *memoryBucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	if strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING") {
		body = unchunk(body)
	}
	time.Sleep(time.Duration(b.delay.Load()))
	key := strings.TrimPrefix(strings.TrimPrefix(r.URL.Path, "/feeds"), "/")
	b.mu.Lock()
	defer b.mu.Unlock()
	data, found := b.objects[key]
	w.Header().Set("ETag", `"0"`)
	switch {
	case r.Method == http.MethodPut && found && r.Header.Get("If-None-Match") == "*":
		w.WriteHeader(http.StatusPreconditionFailed)
	case r.Method == http.MethodPut:
		b.objects[key] = body
	case r.Method == http.MethodDelete:
		if delete(b.objects, key); found {
			b.deleted++
		}
		w.WriteHeader(http.StatusNoContent)
	case key == "":
		type object struct {
			Key  string
			Size int
		}
		var list struct {
			XMLName  xml.Name `xml:"ListBucketResult"`
			Contents []object
		}
		for _, name := range slices.Sorted(maps.Keys(b.objects)) {
			if strings.HasPrefix(name, r.URL.Query().Get("prefix")) && name > r.URL.Query().Get("start-after") {
				list.Contents = append(list.Contents, object{name, len(b.objects[name])})
			}
		}
		_ = xml.NewEncoder(w).Encode(list)
	case !found:
		w.WriteHeader(http.StatusNotFound)
		fmt.Fprint(w, "<Error><Code>NoSuchKey</Code></Error>")
	default:
		http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(data))
	}
}

// unchunk decodes a body in the aws-chunked encoding.
func unchunk(body []byte) (data []byte) {
	for r := bufio.NewReader(bytes.NewReader(body)); ; {
		line, _ := r.ReadString('\n')
		digits, _, _ := strings.Cut(strings.TrimSpace(line), ";")
		size, _ := strconv.ParseInt(digits, 16, 32)
		if size == 0 {
			return data
		}
		chunk := make([]byte, size+2)
		_, _ = io.ReadFull(r, chunk)
		data = append(data, chunk[:size]...)
	}
}
