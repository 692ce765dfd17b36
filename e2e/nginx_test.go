package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/node/up"
	"kiteline.dev/kiteline/internal/wire/api"
)

// nginx puts a stock nginx before the cell, with the config that we ship. Its two servers differ by port here, and not by name.
func (c *cell) nginx() (feeds, control string) {
	dir := c.t.TempDir()
	feeds, control = c.varnishAddr(), fmt.Sprint("127.0.0.1:", c.port+1151)
	addr := func(url string) string { return strings.TrimPrefix(url, "http://") }
	config := strings.NewReplacer(
		"127.0.0.1:8001", addr(c.Edges[0]), "127.0.0.1:8101", addr(c.Edges[1]),
		"127.0.0.1:7001", addr(c.API[0]), "127.0.0.1:7101", addr(c.API[1]), "127.0.0.1:7201", addr(c.API[2]),
		"/var/cache/kiteline", filepath.Join(dir, "cache"),
	).Replace(string(must(os.ReadFile("../deploy/nginx.conf"))))
	for _, listen := range []string{feeds, control} {
		config = strings.Replace(config, "listen 80;", "listen "+listen+";", 1)
	}
	for _, use := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		config += fmt.Sprintf("%s_temp_path %s;\n", use, filepath.Join(dir, use))
	}
	config = "daemon off; master_process off; pid pid; error_log stderr; events {} http { access_log off;\n" + config + "}"
	check(os.WriteFile(filepath.Join(dir, "nginx.conf"), []byte(config), 0o600))
	program, err := exec.LookPath("nginx")
	if err != nil {
		program = "/usr/sbin/nginx" // which only root has on the PATH
	}
	cmd := exec.Command(program, "-p", dir, "-c", "nginx.conf", "-e", "stderr")
	cmd.Stderr, cmd.SysProcAttr = c.t.Output(), up.ChildAttributes()
	if err := cmd.Start(); err != nil {
		c.t.Fatalf("`make tools` installs nginx: %v", err)
	}
	c.t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	eventually(c.t, "nginx to start", func() bool { _, ok := tryDownload("http://" + control + "/healthz"); return ok })
	return "http://" + feeds, "http://" + control
}

//e2e:cores 4
func TestAShowRunsThroughNginx(t *testing.T) {
	c := startOpenCell(t)
	feeds, control := c.nginx()
	behind := &cell{t: t, Cluster: up.Cluster{API: []string{control}, Edges: []string{feeds}}}
	behind.operator = api.NewClient(behind.API, c.AdminToken, nil)
	c.end(c.demo)
	id := behind.openShow(2) // Its speakers connect only once their signaling streams bring them the room.
	behind.expectSpeakers(id, 2)

	p := play(t, behind.file(id, "index.m3u8"), feeds+"/static/cell.json")
	p.watchFor(3 * time.Second)
	c.kill("edge-0")
	p.watchFor(3 * time.Second)

	eventually(t, "a crowd to share one blocking reload", func() bool {
		const viewers = 20
		next, _ := behind.segments(id)
		var crowd sync.WaitGroup
		var hits atomic.Int64
		for range viewers {
			crowd.Go(func() {
				res, err := http.Get(behind.file(id, fmt.Sprintf("index.m3u8?_HLS_msn=%d&_HLS_part=1", next)))
				if err == nil && res.Body.Close() == nil && res.StatusCode == http.StatusOK && res.Header.Get("X-Cache") == "HIT" {
					hits.Add(1)
				}
			})
		}
		crowd.Wait()
		return hits.Load() >= viewers-1
	})
	for file, cached := range map[string]bool{"1.m4s": true, "index.m3u8": false, "replay.m3u8": false, "999.m4s": false} {
		fetchWith(t, http.MethodGet, behind.file(id, file), http.Header{})
		if res, _ := fetchWith(t, http.MethodGet, behind.file(id, file), http.Header{}); (res.Header.Get("X-Cache") == "HIT") != cached {
			t.Errorf("the second answer for %s is %s, with %v", file, res.Status, res.Header)
		}
	}

	behind.checkRecording(id, behind.end(id))
	whole := download(t, behind.file(id, "recording.mp4"))
	res, some := fetchWith(t, http.MethodGet, behind.file(id, "recording.mp4"), http.Header{"Range": {"bytes=100-199"}})
	if !bytes.Equal(some, whole[100:200]) {
		t.Errorf("a range of the download gives %s and %d bytes", res.Status, len(some))
	}
}

//e2e:shared 2
func TestAHungControlNodeDoesNotHoldARequestBehindNginx(t *testing.T) {
	c := startCell(t)
	_, control := c.nginx()
	hung, client := c.pid("control-1"), http.Client{Timeout: 15 * time.Second}
	check(syscall.Kill(hung, syscall.SIGSTOP))
	defer func() { check(syscall.Kill(hung, syscall.SIGCONT)) }()
	for range 2 * len(c.API) {
		time.Sleep(100 * time.Millisecond) // A signal takes a moment.
		if res, err := client.Get(control + "/healthz"); err != nil || res.Body.Close() != nil || res.StatusCode != http.StatusOK {
			t.Fatal(res, err)
		}
	}
}
