package e2e

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const cephBucket = "feeds"

type ceph struct {
	*minio.Client
	t       *testing.T
	gateway *os.Process
}

// startCeph runs Debian's Ceph for as long as the test, and points the environment,
// and so every cell that the test starts, at its bucket.
func startCeph(t *testing.T) ceph {
	dir, port := t.TempDir(), 15_400+20*rand.N(40)
	script := exec.Command("../scripts/ceph", dir, strconv.Itoa(port))
	script.Stdout, script.Stderr = t.Output(), t.Output()
	if err := script.Start(); err != nil {
		t.Fatal(err)
	}
	ended := make(chan struct{}, 1)
	go func() {
		_ = script.Wait()
		ended <- struct{}{}
	}()
	t.Cleanup(func() {
		_ = script.Process.Signal(syscall.SIGTERM)
		<-ended
	})
	// The script may have to install Ceph first, and has its own limits after that.
	var env []byte
	for ; len(env) == 0; time.Sleep(100 * time.Millisecond) {
		if env, _ = os.ReadFile(filepath.Join(dir, "env")); len(ended) > 0 {
			t.Fatal("scripts/ceph has given up")
		}
	}
	for line := range strings.FieldsSeq(string(env)) {
		name, value, _ := strings.Cut(line, "=")
		t.Setenv(name, value)
	}
	pid := must(strconv.Atoi(strings.TrimSpace(string(must(os.ReadFile(filepath.Join(dir, "gateway.pid")))))))
	client := must(minio.New(fmt.Sprint("127.0.0.1:", port), &minio.Options{Creds: credentials.NewEnvAWS(), Region: "us-east-1"}))
	return ceph{client, t, must(os.FindProcess(pid))}
}

func (s ceph) keys() (keys []string) {
	for object := range s.ListObjectsIter(s.t.Context(), cephBucket, minio.ListObjectsOptions{Recursive: true}) {
		keys = append(keys, must(object.Key, object.Err))
	}
	return keys
}

func (s ceph) get(key string) []byte {
	object := must(s.GetObject(s.t.Context(), cephBucket, key, minio.GetObjectOptions{}))
	defer object.Close()
	data, _ := io.ReadAll(object) // it may have been deleted since
	return data
}

// find returns the key of an object that holds data, or "".
func (s ceph) find(data []byte) string {
	for _, key := range s.keys() {
		if bytes.Contains(s.get(key), data) {
			return key
		}
	}
	return ""
}

func (s ceph) holds(data []byte) bool { return s.find(data) != "" }

// plant saves the next pack of the writer of the object with that key, and returns its key.
func (s ceph) plant(key string) string {
	var last uint64
	for _, other := range s.keys() {
		if path.Dir(other) == path.Dir(key) {
			last = must(strconv.ParseUint(path.Base(other), 10, 64))
		}
	}
	key = fmt.Sprintf("%s/%020d", path.Dir(key), last+1)
	must(s.PutObject(s.t.Context(), cephBucket, key, strings.NewReader("orphan"), 6, minio.PutObjectOptions{}))
	return key
}

// stutter freezes the gateway, again and again.
func (s ceph) stutter(times int, frozen, running time.Duration) {
	for range times {
		_ = s.gateway.Signal(syscall.SIGSTOP)
		time.Sleep(frozen)
		_ = s.gateway.Signal(syscall.SIGCONT)
		time.Sleep(running)
	}
}

//e2e:shared 8
func TestACellRunsOnS3(t *testing.T) {
	s3 := startCeph(t)
	c := startCell(t)
	other := c.neighbours(c.demo)[0]
	c.letRun(c.demo, 2)
	first := download(t, c.file(c.demo, "1.0.m4s"))
	if !s3.holds(first) || c.onDisks(first) {
		t.Fatal("a saved part is not in S3, or is on a store's disk")
	}

	// Slow, and then down. What was durable before may still be announced at first.
	s3.stutter(8, 450*time.Millisecond, 50*time.Millisecond)
	c.letRun(c.demo, 1)
	_ = s3.gateway.Signal(syscall.SIGSTOP)
	time.Sleep(3 * time.Second)
	before, _ := c.segments(c.demo)
	time.Sleep(3 * time.Second)
	if after, _ := c.segments(c.demo); after != before {
		t.Errorf("%d segments were announced while S3 was down", after-before)
	}
	_ = s3.gateway.Signal(syscall.SIGCONT)
	c.letRun(c.demo, 2)

	// A mixer dies with a pack that it has saved and not committed.
	segments, _ := c.segments(c.demo)
	recent := s3.find(download(t, c.file(c.demo, fmt.Sprint(segments-1, ".0.m4s"))))
	c.kill(must(c.operator.Room(t.Context(), c.demo)).Mixer)
	orphan := s3.plant(recent)
	c.letRun(c.demo, 3)
	c.checkRecording(c.demo, c.end(c.demo))
	eventually(t, "that pack to be collected", func() bool { return !slices.Contains(s3.keys(), orphan) })

	c.deleteRecording(c.demo)
	c.awaitUnserved(c.demo)
	eventually(t, "the recording to be erased", func() bool { return !s3.holds(first) && !s3.holds([]byte(c.demo)) })
	c.checkRecording(other, c.end(other))

	c.recoverOnS3(s3, recordings{other: c.announced(other)}, c.demo)
}
