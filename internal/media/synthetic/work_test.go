package synthetic

import (
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// Interleaved chains or folded steps would give the same results sooner, so no checker of a feed could tell. No encoder gets
// faster in that way, so the scenarios forbid both. These tests hold the source to the definition.

func TestTheFixedWorkIsWrittenAsItIsDefined(t *testing.T) {
	const definition = `//go:noinline
func Work(seed uint64, units int) uint64 {
	x := seed | 1 // Zero would stay zero.
	for range units * roundsPerUnit {
		x ^= x << 13
		x ^= x >> 7
		x ^= x << 17
		x *= golden
	}
	return x
}`
	if source, err := os.ReadFile("work.go"); !strings.Contains(string(source), definition) {
		t.Errorf("work.go lacks this function (%v):\n%s", err, definition)
	}
	if roundsPerUnit != 384 || golden != 0x9E3779B97F4A7C15 || DecodeUnits != 10 || EncodeUnits != 100 {
		t.Error("a constant differs from its definition in docs/reference/scenarios.md")
	}
}

func TestEachFrameRunsItsOwnChainAndNothingElseDoesTheWork(t *testing.T) {
	var uses []string
	files, _ := filepath.Glob("*.*")
	for _, name := range slices.DeleteFunc(files, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
		if err != nil {
			t.Fatalf("the package must have only Go: %v", err)
		}
		for _, declaration := range file.Decls {
			f, ok := declaration.(*ast.FuncDecl)
			if !ok {
				continue
			}
			ast.Inspect(f.Body, func(n ast.Node) bool {
				if id, ok := n.(*ast.Ident); ok && slices.Contains([]string{"Work", "decodeWork", "encodeWork", "roundsPerUnit"}, id.Name) {
					uses = append(uses, f.Name.Name+" uses "+id.Name)
				}
				return true
			})
		}
	}
	slices.Sort(uses)
	want := []string{
		"Decode uses decodeWork", "VerifyWork uses decodeWork", "VerifyWork uses encodeWork", "Work uses roundsPerUnit",
		"appendFrame uses encodeWork", "decodeWork uses Work", "encodeWork uses Work",
	}
	if !slices.Equal(uses, want) {
		t.Errorf("the fixed work is reached by %q, want %q", uses, want)
	}
}
