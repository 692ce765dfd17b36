package e2e

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	public "kiteline.dev/kiteline"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/speaker"
)

//e2e:cores 2
func TestAReleaseArchiveRunsARealShow(t *testing.T) {
	dir := t.TempDir()
	runScript(t, "..", `tar -xzf "$(go run ./scripts/release -o "$DIR")" -C "$DIR" --strip-components 1`, "DIR="+dir)
	runScript(t, dir, `test -s docs/operations/operating.md; test -s deploy/alerts.yml; grep -q go.etcd.io/raft THIRD-PARTY-NOTICES.txt`)
	runInstalledShow(t, dir)
}

// The repository is made from the working tree, and the other modules come from our cache, so nothing needs the network.
//
//e2e:cores 2
func TestProgramsThatGoInstallsFromAGitURLRunARealShow(t *testing.T) {
	dir, repository := t.TempDir(), t.TempDir()
	commitWorkingTree(t, repository)
	runScript(t, dir, requireFromGit+`
		go install -mod=mod -trimpath kiteline.dev/kiteline/cmd/...
		go version -m bin/kiteline | grep x509negativeserial=1
		bin/kiteline --version | grep "$(git -C "$REPOSITORY" rev-parse --short=12 main)"`,
		"REPOSITORY="+repository, "GOBIN="+filepath.Join(dir, "bin"))
	runInstalledShow(t, dir)
}

// runInstalledShow starts a cell in dir, from the programs in its bin. A host sends a red picture, which must reach the feed.
func runInstalledShow(t *testing.T, dir string) {
	version := strings.Fields(runScript(t, dir, "bin/kiteline --version"))[1]
	for _, program := range []string{"kitecodec", "kitelab"} {
		if line := runScript(t, dir, "bin/"+program+" --version"); !strings.HasPrefix(line, program+" "+version+" ") {
			t.Errorf("kiteline is %s, and %s prints %q", version, program, line)
		}
	}
	c, ctx := planCell(t), t.Context()
	c.flagControl("--admission=off")
	for _, n := range c.nodes {
		n.wrapper = append([]string{"env", "-C", dir}, runBinary("bin/kiteline")...)
	}
	startNodes(c.nodes...)
	awaitReady(c.nodes...)
	eventually(t, "every node to be listed with "+version, func() bool {
		nodes, _ := c.operator.Nodes(ctx)
		return len(slices.DeleteFunc(nodes, func(n api.Node) bool { return n.Version != version })) == len(c.nodes)
	})

	r := c.createRoom(public.NewRoom{Speakers: 1, Ladder: smallLadder})
	film := ffmpegFrom(t, nil, strings.Fields("-f lavfi -i color=red:d=2:s=160x90 -preset ultrafast -tune zerolatency -aud 1 -f h264")...)
	host := await(t, "the host to join", func() (*speaker.Speaker, error) {
		return speaker.Join(ctx, speaker.Config{Control: c.API, Token: r.HostToken})
	})
	go sendLoop(host, bytes.Split(film, []byte{0, 0, 0, 1, 9})[1:])
	next := 0
	eventually(t, "the host's picture in the feed", func() bool {
		start, begun := tryDownload(c.file(r.ID, "init.mp4"))
		segment, saved := tryDownload(c.file(r.ID, fmt.Sprint(next, ".m4s")))
		if !begun || !saved {
			return false
		}
		next++
		middle := ffmpegFrom(t, append(start, segment...), strings.Fields("-i - -vf crop=2:2 -pix_fmt rgb24 -f rawvideo")...)
		return middle[0] > 200 && max(middle[1], middle[2]) < 60
	})
}
