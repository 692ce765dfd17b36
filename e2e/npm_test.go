package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"kiteline.dev/kiteline/internal/control"
	"kiteline.dev/kiteline/internal/node/up"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// runIn runs a command in a folder, and fails the test with its output unless it succeeds.
func runIn(t *testing.T, dir, command string, args ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), command, args...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %v\n%s", cmd.Args, err, out)
	}
}

// installNPMPackage packs the package as a release would, and installs the tarball in a project that is outside the checkout.
func installNPMPackage(t *testing.T, project string) {
	t.Helper()
	// Packing writes the types beside the source, so each test packs a copy.
	source, web := t.TempDir(), must(filepath.Abs("../web"))
	runIn(t, web, "cp", "-r", "package.json", "jsconfig.json", "README.md", "static", source)
	check(os.Symlink(web+"/node_modules", source+"/node_modules"))
	runIn(t, source, "npm", "pack", "--offline")
	runIn(t, project, "npm", "install", "--offline", "--no-audit", "--no-fund", must(filepath.Glob(source + "/*.tgz"))[0])
}

//e2e:cores 3
func TestTheExampleRunsFromThePackedNPMPackage(t *testing.T) {
	project, tools := t.TempDir(), must(filepath.Abs("../web/node_modules"))
	runIn(t, "../web/example", "cp", "package.json", "server.js", "page.js", "index.html", "../test/types.ts", project)
	installNPMPackage(t, project)
	for _, environment := range []string{
		"--module nodenext --lib es2022 --types node server.js",
		"--module preserve --lib es2022,dom,dom.iterable --typeRoots none page.js types.ts",
	} {
		strict := strings.Fields("--strict --checkJs --noEmit --target es2022 --skipDefaultLibCheck " + environment)
		runIn(t, project, tools+"/.bin/tsc", append([]string{"--typeRoots", tools + "/@types"}, strict...)...)
	}

	c := planCell(t)
	port := strconv.Itoa(c.port + portsPerNode*len(c.nodes))
	site := "http://127.0.0.1:" + port
	c.flagControl("--admission=off", "--webhook", site+"/webhook")
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	must(c.operator.EndRoom(t.Context(), c.openRoomOfThree(room.Real).ID)) // The cell takes real rooms by then.

	printed := must(os.Create(project + "/printed"))
	defer printed.Close()
	server := exec.CommandContext(t.Context(), "node", project+"/server.js")
	server.Stdout, server.Stderr, server.SysProcAttr = printed, t.Output(), up.ChildAttributes()
	server.Env = append(os.Environ(), "PORT="+port, "KITELINE_URL="+c.Edges[0], "KITELINE_TOKEN="+c.AdminToken,
		"KITELINE_WEBHOOK_SECRET="+control.WebhookSecret(must(mesh.ReadSecret(c.secretFile()))))
	check(server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	prints := func(words string) {
		t.Helper()
		eventually(t, fmt.Sprintf("the example to print %q", words), func() bool {
			return strings.Contains(string(must(os.ReadFile(printed.Name()))), words)
		})
	}
	prints("Open http")

	b := openBrowser(t, site, chromedp.Flag("use-fake-device-for-media-stream", "fps=5"))
	b.says("on air")
	prints("join Ann")
	b.until(`document.querySelector("video").getVideoPlaybackQuality().totalVideoFrames > 15`)
	b.press("", "End the show")
	b.says("ended")
	prints(" end")
	if status, answer := request(t, http.MethodPost, site+"/webhook", "", "{}"); status != http.StatusBadRequest {
		t.Errorf("a webhook with no signature gets %d %s", status, answer)
	}
}
