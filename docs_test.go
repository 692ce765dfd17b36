package kiteline

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/google/go-cmp/cmp"
)

// The folders are listed, and not walked, so that nothing which a build or a run leaves behind can affect the test.
var documents = []string{"*.md", "audit/*.md", "deploy/*.md", "docs/*.md", "docs/*/*.md", "journal/*.md", "journal/*/*.md", "web/*.md"}

var (
	headingPattern = regexp.MustCompile(`^#+ (.+)`)
	linkPattern    = regexp.MustCompile(`\]\(([^) ]+)\)`)
	codePattern    = regexp.MustCompile("`[^`]*`")
	notInAnchors   = regexp.MustCompile(`[^\pL\pN _-]`)
)

// A page is what the test needs of a Markdown file.
type page struct {
	anchors, links []string
	badFence       bool
}

func parsePage(text string) (p page) {
	fenced := false
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		if language, isFence := strings.CutPrefix(line, "```"); isFence {
			p.badFence = p.badFence || fenced && language != ""
			fenced = !fenced
			continue
		}
		if fenced {
			continue
		}
		if heading := headingPattern.FindStringSubmatch(line); heading != nil {
			title := notInAnchors.ReplaceAllString(linkPattern.ReplaceAllString(heading[1], ""), "")
			p.anchors = append(p.anchors, strings.ReplaceAll(strings.ToLower(title), " ", "-"))
		}
		for _, link := range linkPattern.FindAllStringSubmatch(codePattern.ReplaceAllString(line, ""), -1) {
			p.links = append(p.links, link[1])
		}
	}
	p.badFence = p.badFence || fenced
	return p
}

// flaws lists the unbalanced code fences in a project's documents, and their links to files or headings that do not exist.
func flaws(t *testing.T, project fs.FS) (found []string) {
	pages := map[string]page{}
	for _, pattern := range documents {
		names, _ := fs.Glob(project, pattern) // Only a malformed pattern is an error.
		for _, name := range names {
			text, err := fs.ReadFile(project, name)
			if err != nil {
				t.Fatal(err)
			}
			pages[name] = parsePage(string(text))
		}
	}
	for name, p := range pages {
		if p.badFence {
			found = append(found, name+": unbalanced code fence")
		}
		for _, link := range p.links {
			if strings.Contains(link, ":") {
				continue
			}
			target := name
			file, anchor, _ := strings.Cut(link, "#")
			if file != "" {
				target = path.Join(path.Dir(name), file)
			}
			_, err := fs.Stat(project, target)
			if err != nil || anchor != "" && !slices.Contains(pages[target].anchors, anchor) {
				found = append(found, fmt.Sprintf("%s: dead link %s", name, link))
			}
		}
	}
	slices.Sort(found)
	return found
}

func TestTheDocumentsHaveNoDeadLinkOrOpenFence(t *testing.T) {
	for _, flaw := range flaws(t, os.DirFS(".")) {
		t.Error(flaw)
	}
}

func TestDeadLinksAndOpenFencesAreFound(t *testing.T) {
	got := flaws(t, fstest.MapFS{
		"README.md": {Data: []byte("[a](docs/a.md#a-rooms-3-s) [b](docs/a.md#gone) [c](docs/c.md) `[d](code)` [e](https://example.com)")},
		"docs/a.md": {Data: []byte("## A room's 3 s\n[up](../README.md) [self](#a-rooms-3-s)\n```sh\n# gone\n```\n")},
		"docs/b.md": {Data: []byte("```\n")},
	})
	want := []string{"README.md: dead link docs/a.md#gone", "README.md: dead link docs/c.md", "docs/b.md: unbalanced code fence"}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Errorf("-want +got:\n%s", diff)
	}
}
