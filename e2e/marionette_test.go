package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

type prefs map[string]any

// openFirefox starts a Firefox at url. It finds `firefox-esr` on the PATH.
func openFirefox(t *testing.T, url string, extra prefs) *browser {
	t.Helper()
	all := prefs{
		"marionette.port":                     0, // any free one, which Firefox writes into the profile
		"devtools.console.stdout.content":     true,
		"media.navigator.streams.fake":        true,
		"media.navigator.permission.disabled": true,
		"permissions.default.camera":          1, // without a permission, Firefox uses only its default route, and never loopback
		"media.autoplay.default":              0,
		"media.peerconnection.ice.loopback":   true,
		"media.gmp-manager.updateEnabled":     false, // so it never gets H.264, which is a download
	}
	maps.Copy(all, extra)
	profile, settings := t.TempDir(), ""
	for name, value := range all {
		settings += fmt.Sprintf("user_pref(%q, %s);\n", name, must(json.Marshal(value)))
	}
	check(os.WriteFile(filepath.Join(profile, "user.js"), []byte(settings), 0o600))

	cmd := exec.Command("firefox-esr", "--headless", "--marionette", "--no-remote", "--profile", profile, "--window-size=1100,800")
	cmd.Env, cmd.SysProcAttr = append(os.Environ(), "HOME="+profile), &syscall.SysProcAttr{Setpgid: true}
	console := must(os.Create(newConsole(t)))
	defer console.Close()
	cmd.Stdout, cmd.Stderr = console, console
	if err := cmd.Start(); err != nil {
		t.Fatalf("start Firefox: %v", err)
	}
	t.Cleanup(func() {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		_ = cmd.Wait()
		within(stopPatience, func() bool { return os.RemoveAll(profile) == nil }) // Its other processes may write as they die.
	})

	m := new(marionette)
	eventually(t, "Firefox to listen", func() bool {
		port, err := os.ReadFile(filepath.Join(profile, "MarionetteActivePort"))
		if err == nil {
			m.conn, err = net.Dial("tcp", "127.0.0.1:"+string(port))
		}
		return succeeded(err)
	})
	t.Cleanup(func() { m.conn.Close() })
	m.replies = bufio.NewReader(m.conn)
	check(m.read(new(any))) // its greeting
	check(m.call("WebDriver:NewSession", prefs{"timeouts": prefs{"script": scriptTimeout.Milliseconds()}}, nil))
	check(m.call("WebDriver:Navigate", prefs{"url": url}, nil))
	return &browser{t: t, firefox: m}
}

// A marionette speaks Firefox's own remote protocol, which is WebDriver's commands as JSON
// over TCP, each after its length. Debian has no geckodriver.
type marionette struct {
	conn    net.Conn
	replies *bufio.Reader
}

func (m *marionette) read(message any) error {
	var size int
	if _, err := fmt.Fscanf(m.replies, "%d:", &size); err != nil {
		return err
	}
	text := make([]byte, size)
	if _, err := io.ReadFull(m.replies, text); err != nil {
		return err
	}
	return json.Unmarshal(text, message)
}

// call runs a command, and decodes its value into result unless that is nil.
func (m *marionette) call(command string, parameters prefs, result any) error {
	text := must(json.Marshal([]any{0, 1, command, parameters}))
	if _, err := fmt.Fprintf(m.conn, "%d:%s", len(text), text); err != nil {
		return err
	}
	var failure *struct{ Message string }
	reply := [4]any{nil, nil, &failure, &struct{ Value any }{result}}
	if err := m.read(&reply); err != nil || failure == nil {
		return err
	}
	return fmt.Errorf("%s: %s", command, failure.Message)
}

func (m *marionette) evaluate(expression string, result any) error {
	return m.call("WebDriver:ExecuteScript", prefs{"script": "return " + expression}, result)
}

func (m *marionette) screenshot() (png []byte, err error) {
	err = m.call("WebDriver:TakeScreenshot", prefs{"full": false}, &png)
	return png, err
}
