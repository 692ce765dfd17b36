package main

import (
	"fmt"
	"log"
	"os"
	"os/exec"
	"regexp"
	"strings"
)

func (c *cell) askToDrain(n *node) (resp response) {
	path := "/nodes/" + n.name + "/drain"
	if n.cell != "" {
		path += "?cell=" + n.cell
	}
	eventually(func() bool { // With 202 no run has confirmed it yet.
		resp = c.insist(request{method: "POST", path: path, token: c.admin})
		return resp.status != 202
	})
	return resp
}

// command runs a verb that needs only the secret.
func (c *cell) command(args ...string) (string, error) {
	out, err := exec.Command(c.binary, append(args, "--secret-file", c.secret())...).CombinedOutput()
	return strings.TrimSpace(string(out)), err
}

// operate runs a verb until it succeeds.
func (s *trial) operate(args ...string) {
	var urls []string
	for _, n := range s.role("control") {
		urls = append(urls, n.public())
	}
	var out []byte
	done := eventually(func() bool {
		cmd := exec.CommandContext(s.ctx, s.binary, args...)
		cmd.Env = append(os.Environ(), "KITELINE_API="+strings.Join(urls, ","), "KITELINE_TOKEN="+s.admin)
		var err error
		out, err = cmd.CombinedOutput()
		return err == nil
	})
	log.Printf("%s: %v", clock(now()), args)
	s.expect("operates", done, "%v: %s", args, out)
}

func (s *trial) addresses(role string) string {
	var list []string
	for _, n := range s.role(role) {
		list = append(list, fmt.Sprint("127.0.0.1:", n.port))
	}
	return strings.Join(list, ",")
}

// recovery returns the arguments of `kiteline recover`, and notes that it is run.
func (s *trial) recovery() []string {
	s.rec.Recovered = true
	return []string{"recover", "--join", s.addresses("control"), "--store", s.addresses("store")}
}

var wantsNothing = regexp.MustCompile(`\nkiteline_store_wanting_packs 0\n`)

// stocked waits until a store says that it has all its packs, as docs/operations/recovering.md has a backup do.
func (s *trial) stocked(n *node) bool {
	return eventually(func() bool { return wantsNothing.Match(get(s.ctx, "http://"+n.debug()+"/metrics").body) })
}
