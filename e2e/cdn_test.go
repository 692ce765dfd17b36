package e2e

import (
	"fmt"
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
func (c *cell) varnish() (url string) {
	dir := must(os.MkdirTemp("", "varnish"))
	c.t.Cleanup(func() { os.RemoveAll(dir) })
	port := func(edge int) string { return c.Edges[edge][strings.LastIndex(c.Edges[edge], ":")+1:] }
	config := strings.NewReplacer("8001", port(0), "8101", port(1)).Replace(string(must(os.ReadFile("../deploy/varnish.vcl"))))
	if err := os.WriteFile(filepath.Join(dir, "vcl"), []byte(config), 0o600); err != nil {
		c.t.Fatal(err)
	}
	program, err := exec.LookPath("varnishd")
	if err != nil {
		program = "/usr/sbin/varnishd" // which only root has on the PATH
	}
	addr := fmt.Sprint("127.0.0.1:", c.port+50)
	cmd := exec.Command(program, "-F", "-j", "none", "-T", "none", "-a", addr, "-n", filepath.Join(dir, "work"), "-f", filepath.Join(dir, "vcl"))
	cmd.Stderr = c.t.Output()
	if err := cmd.Start(); err != nil {
		c.t.Fatalf("`make tools` installs Varnish: %v", err)
	}
	c.t.Cleanup(func() { _, _ = cmd.Process.Signal(syscall.SIGTERM), cmd.Wait() })
	eventually(c.t, "Varnish to start", func() bool {
		response, err := http.Get("http://" + addr + "/readyz")
		return err == nil && response.Body.Close() == nil
	})
	return "http://" + addr
}

func TestTheFeedIsUnderFourSecondsBehindThroughVarnish(t *testing.T) {
	t.Parallel()
	c := startCell(t)
	cdn := c.varnish()
	p := play(t, fmt.Sprintf("%s/live/%s/index.m3u8", cdn, c.demo), cdn+"/static/style.css")
	p.watchFor(5 * time.Second)
	c.kill("edge-0")
	if s := p.watchFor(5 * time.Second); s.MostBehindMS >= 4000 {
		t.Errorf("it was %.0f ms behind", s.MostBehindMS)
	}

	// Varnish names two requests when it answers one with what another fetched.
	part := fmt.Sprintf("%s/live/%s/1.0.m4s", cdn, c.demo)
	download(t, part)
	response := must(http.Get(part))
	defer response.Body.Close()
	if !strings.Contains(response.Header.Get("X-Varnish"), " ") {
		t.Errorf("a part was not cached: %v", response.Header)
	}
}
