package format

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/printer"
	"go/token"
	"go/types"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "record the declarations as they are now, for this Version")

// packages are those under internal/ that say what nodes store, or send to each other.
var packages = []string{
	"control/federation", "ledger", "ledger/member", "media", "mixer/align", "mixer/leftover", "mixer/publish", "node", "node/tariff",
	"recording/bucket", "recording/catalog", "recording/commitlog", "recording/feed", "recording/pack", "recording/track",
	"relay/packetlog", "room",
	"store", "store/disk", "sys/clock", "wire/heartbeat", "wire/mesh", "wire/presence", "wire/token", "wire/trunk",
}

var (
	tagged    = regexp.MustCompile("`json:\"")
	numbering = regexp.MustCompile(`\biota\b|= "[^" ]+"`)
	encoding  = regexp.MustCompile(`\.(Append|Put)(Uint\d+|Uvarint|Varint)\(|binary\.Append\(`)
	// others is what the patterns miss: types that go into JSON with no tags, tables whose order is stored,
	// and encoders that only call others.
	others = []string{
		"ledger/member.status", "ledger/member.promise", "ledger/member.checksum",
		"relay/packetlog.entry", "relay/packetlog.summary", "relay/packetlog.extent",
		"relay/packetlog.Tail.say", "relay/packetlog.Tail.commit",
		"room.ops", "media.VideoTrack",
		"recording/feed.untaggedHead", "recording/feed.Bundle.Encode", "recording/feed.Head.Encode", "recording/feed.Head.WithSampleTables",
		"recording/track.flowField", "recording/track.spanField", "recording/track.Builder.Add",
		"recording/track.Spans.Encode", "recording/track.Summary.Encode",
	}
)

// declarations returns a hash of each declaration that is part of a format, by name, whatever its comments and layout.
func declarations(t *testing.T) map[string]string {
	found := map[string]string{}
	for _, pkg := range packages {
		paths, _ := filepath.Glob(filepath.Join("..", pkg, "*.go"))
		if len(paths) == 0 {
			t.Fatalf("internal/%s is gone; name the package that has taken its place", pkg)
		}
		for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
			file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			for _, decl := range file.Decls {
				var text strings.Builder
				if err := printer.Fprint(&text, token.NewFileSet(), decl); err != nil {
					t.Fatal(err)
				}
				name, pattern := describe(decl)
				if name = pkg + "." + name; pattern != nil && pattern.MatchString(text.String()) || slices.Contains(others, name) {
					found[name] = fmt.Sprintf("%.4x", sha256.Sum256([]byte(strings.Join(strings.Fields(text.String()), " "))))
				}
			}
		}
	}
	return found
}

// describe returns the first name that a declaration gives, and what would make it part of a format.
func describe(decl ast.Decl) (name string, pattern *regexp.Regexp) {
	if f, ok := decl.(*ast.FuncDecl); ok {
		if f.Recv != nil {
			name = strings.TrimPrefix(types.ExprString(f.Recv.List[0].Type), "*") + "."
		}
		return name + f.Name.Name, encoding
	}
	group := decl.(*ast.GenDecl)
	switch spec := group.Specs[0].(type) {
	case *ast.TypeSpec:
		return spec.Name.Name, tagged
	case *ast.ValueSpec:
		if group.Tok == token.CONST {
			pattern = numbering
		}
		return spec.Names[0].Name, pattern
	}
	return "", nil
}

// Two builds that misread each other once had the same Version. A test cannot tell whether a change
// does that, but it can see to it that whoever makes one is asked.
func TestNoFormatChangesWithoutItsVersion(t *testing.T) {
	now, path := declarations(t), fmt.Sprintf("testdata/format-%d.txt", Version)
	for _, name := range others {
		if now[name] == "" {
			t.Errorf("%s is gone; name what has taken its place", name)
		}
	}
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(now)) {
		lines = append(lines, name+" "+now[name]+"\n")
	}
	if *update {
		if err := os.WriteFile(path, []byte(strings.Join(lines, "")), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	text, _ := os.ReadFile(path) // A new Version has none yet, and so differs.
	recorded := slices.Collect(strings.Lines(string(text)))
	var changed []string
	for _, line := range slices.Concat(lines, recorded) {
		if slices.Contains(lines, line) != slices.Contains(recorded, line) {
			changed = append(changed, strings.Fields(line)[0])
		}
	}
	if slices.Sort(changed); len(changed) > 0 {
		t.Errorf("these differ from format %d: %s\nIf an older build would misread the change, "+
			"raise Version for what is stored, or OwnWire for what is sent.\n"+
			"Either way, then run `go test ./internal/format -update`.", Version, strings.Join(slices.Compact(changed), ", "))
	}
}

func TestBothEndsAgreeWhetherTwoWiresWorkTogether(t *testing.T) {
	for peer, want := range map[Wire]bool{{7, 6}: true, {6, 6}: true, {8, 7}: true, {5, 5}: false, {9, 8}: false} {
		own := Wire{Version: 7, Oldest: 6}
		if ours, theirs := own.Admit("peer", peer), peer.Admit("peer", own); (ours == nil) != want || (theirs == nil) != want {
			t.Errorf("with %+v we say %v, and it says %v", peer, ours, theirs)
		}
	}
}
