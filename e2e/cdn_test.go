package e2e

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// varnish puts a stock Varnish before the cell's edges, with the config that we ship.
func (c *cell) varnish() (url string, pid int) { return c.varnishWith("varnish.vcl") }

// varnishAddr is in the cell's block of ports, past those of its nodes.
func (c *cell) varnishAddr() string { return fmt.Sprint("127.0.0.1:", c.port+1150) }

// varnishWith is varnish with one of our configs, and some more variables in its environment.
func (c *cell) varnishWith(vcl string, env ...string) (url string, pid int) {
	dir := must(os.MkdirTemp("", "varnish"))
	c.t.Cleanup(func() { os.RemoveAll(dir) })
	port := func(edge int) string { return c.Edges[edge][strings.LastIndex(c.Edges[edge], ":")+1:] }
	for _, name := range []string{"varnish.vcl", vcl} {
		config := strings.NewReplacer("8001", port(0), "8101", port(1)).Replace(string(must(os.ReadFile("../deploy/" + name))))
		check(os.WriteFile(filepath.Join(dir, name), []byte(config), 0o600))
	}
	program, err := exec.LookPath("varnishd")
	if err != nil {
		program = "/usr/sbin/varnishd" // which only root has on the PATH
	}
	addr := c.varnishAddr()
	cmd := exec.Command(program, "-F", "-j", "none", "-T", "none", "-a", addr, "-n", filepath.Join(dir, "work"), "-f", filepath.Join(dir, vcl))
	cmd.Stderr, cmd.Env = c.t.Output(), append(os.Environ(), env...)
	if err := cmd.Start(); err != nil {
		c.t.Fatalf("`make tools` installs Varnish: %v", err)
	}
	c.t.Cleanup(func() { _, _ = cmd.Process.Signal(syscall.SIGTERM), cmd.Wait() })
	eventually(c.t, "Varnish to start", func() bool {
		response, err := http.Get("http://" + addr + "/readyz")
		return succeeded(err) && response.Body.Close() == nil
	})
	return "http://" + addr, cmd.Process.Pid
}

//e2e:cores 6
func TestTheFeedIsUnderFourSecondsBehindThroughVarnish(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	cdn, _ := c.varnish()
	p := play(t, fmt.Sprintf("%s/live/%s/index.m3u8", cdn, c.demo), cdn+"/static/cell.json")
	p.watchFor(5 * time.Second)
	c.kill("edge-0")
	p.expectUnderFourSecondsBehind(p.watchFor(5 * time.Second))

	// Varnish names two requests when it answers one with what another fetched.
	part := fmt.Sprintf("%s/live/%s/1.0.m4s", cdn, c.demo)
	download(t, part)
	response := must(http.Get(part))
	defer response.Body.Close()
	if !strings.Contains(response.Header.Get("X-Varnish"), " ") {
		t.Errorf("a part was not cached: %v", response.Header)
	}
}

//e2e:shared 2
func TestUnreadDownloadsTakeNoMemoryOfVarnish(t *testing.T) {
	c := startCell(t)
	c.letRun(c.demo, 22)
	size := len(download(t, c.file(c.demo, "recording.mp4")))
	cdn, manager := c.varnish()
	resident := func() (bytes int) {
		var worker, pages int
		must(fmt.Sscan(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", manager)))), &worker))
		must(fmt.Sscan(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/statm", worker)))), new(int), &pages))
		return pages * os.Getpagesize()
	}
	narrow := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) {
			check(syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 8<<10))
			check(syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400))
		})
	}}
	const copies = 200
	before := resident()
	for i := range copies {
		conn := must(narrow.Dial("tcp", strings.TrimPrefix(cdn, "http://")))
		defer conn.Close()
		fmt.Fprintf(conn, "GET /live/%s/%s HTTP/1.1\r\nHost: x\r\n\r\n", c.demo, []string{"recording.mp4", "recording%2Emp4"}[i%2])
		time.Sleep(50 * time.Millisecond)
	}
	time.Sleep(3 * time.Second)
	if grown := resident() - before; grown > copies*size/4 {
		t.Errorf("%d unread downloads of %d bytes took %d MB", copies, size, grown>>20)
	}
	if whole := download(t, fmt.Sprintf("%s/live/%s/recording.mp4", cdn, c.demo)); len(whole) < size {
		t.Errorf("a download through Varnish has %d bytes of %d", len(whole), size)
	}
}

// With CMCD, each viewer's player adds a query of its own to every request.
//
//e2e:cores 2
func TestViewersWhoseQueriesDifferShareWhatIsCached(t *testing.T) {
	for name, start := range map[string]func(*cell) string{
		"nginx":   func(c *cell) string { url, _ := c.nginx(); return url },
		"Varnish": func(c *cell) string { url, _ := c.varnish(); return url },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t)
			c.letRun(c.demo, 3)
			cdn, viewers := start(c), 0
			isHit := func(file, query string) bool {
				viewers++
				res, _ := fetchWith(t, http.MethodGet, fmt.Sprintf("%s/live/%s/%s?CMCD=sid%%3D%d%s", cdn, c.demo, file, viewers, query), http.Header{})
				if res.StatusCode != http.StatusOK {
					t.Fatalf("%s?%s gives %s", file, query, res.Status)
				}
				return res.Header.Get("X-Cache") == "HIT" || strings.Contains(res.Header.Get("X-Varnish"), " ")
			}
			for _, file := range []string{"init.mp4", "1.m4s", "1.1.m4s"} {
				if isHit(file, "") || !isHit(file, "") {
					t.Errorf("the first viewer of %s has a hit, or the second a miss", file)
				}
			}
			eventually(t, "two viewers to share a blocking reload", func() bool {
				next, _ := c.segments(c.demo)
				reload := fmt.Sprintf("&_HLS_msn=%d&_HLS_part=", next)
				return !isHit("index.m3u8", reload+"0") && isHit("index.m3u8", reload+"0") && !isHit("index.m3u8", reload+"1")
			})
		})
	}
}
