// Durations counts the servers' named durations: the constants and package-level variables of type
// time.Duration. Each is a rule that someone must understand and tune, so fewer is better.
//
//	go run ./scripts/durations [-v] [-most N] [CHECKOUT]
package main

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"log"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// notServers lists the directories that hold clients, tests and tools.
var notServers = []string{
	"internal/lab", "internal/sim", "internal/rtc/speaker", "internal/node/up", "cmd/kitelab", "audit", "e2e", "mutants", "scripts",
}

// A listing is what `go list` says of a package.
type listing struct {
	ImportPath, Dir, Export string
	GoFiles                 []string
	DepOnly                 bool
	Module                  struct{ Path string }
}

func main() {
	verbose := flag.Bool("v", false, "print the names too")
	most := flag.Int("most", math.MaxInt, "fail if there are more than this many")
	flag.Parse()
	packages, err := list(flag.Arg(0))
	if err != nil {
		log.Fatal(err)
	}
	exports := map[string]string{}
	for _, p := range packages {
		exports[p.ImportPath] = p.Export
	}
	files := token.NewFileSet()
	imports := importer.ForCompiler(files, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })

	total := 0
	for _, p := range packages {
		dir := strings.TrimPrefix(p.ImportPath, p.Module.Path+"/")
		if p.DepOnly || !isServer(dir) {
			continue
		}
		names, err := durations(files, imports, p)
		if err != nil {
			log.Fatalf("type-check %s: %v", dir, err)
		}
		if total += len(names); len(names) == 0 {
			continue
		}
		fmt.Printf("%4d %s\n", len(names), dir)
		if *verbose {
			fmt.Printf("       %s\n", strings.Join(names, " "))
		}
	}
	fmt.Printf("%4d in all\n", total)
	if total > *most {
		log.Fatalf("the servers have %d named durations, and may have %d; find one that the new one replaces", total, *most)
	}
}

// isServer also leaves out the packages that only tests import, whose names end in "test".
func isServer(dir string) bool {
	return !strings.HasSuffix(dir, "test") &&
		!slices.ContainsFunc(notServers, func(other string) bool { return strings.HasPrefix(dir+"/", other+"/") })
}

// list compiles the packages of a checkout, and returns them with their dependencies.
func list(checkout string) (packages []listing, _ error) {
	cmd := exec.Command("go", "list", "-deps", "-export", "-json=ImportPath,Dir,Export,GoFiles,DepOnly,Module", "./...")
	cmd.Dir, cmd.Stderr, cmd.Env = checkout, os.Stderr, append(os.Environ(), "CGO_ENABLED=0")
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("list the packages of %q: %w", checkout, err)
	}
	for decoder := json.NewDecoder(bytes.NewReader(out)); decoder.More(); {
		var p listing
		if err := decoder.Decode(&p); err != nil {
			return nil, fmt.Errorf("read the output of go list: %w", err)
		}
		packages = append(packages, p)
	}
	return packages, nil
}

// durations returns the names of a package's durations. Constants count even inside a function.
func durations(files *token.FileSet, imports types.Importer, p listing) (names []string, _ error) {
	var parsed []*ast.File
	for _, name := range p.GoFiles {
		file, err := parser.ParseFile(files, filepath.Join(p.Dir, name), nil, 0)
		if err != nil {
			return nil, err
		}
		parsed = append(parsed, file)
	}
	info := types.Info{Defs: map[*ast.Ident]types.Object{}}
	checked, err := (&types.Config{Importer: imports}).Check(p.ImportPath, files, parsed, &info)
	if err != nil {
		return nil, err
	}
	for _, object := range info.Defs {
		_, isConst := object.(*types.Const)
		_, isVar := object.(*types.Var)
		if (isConst || isVar && object.Parent() == checked.Scope()) && types.Unalias(object.Type()).String() == "time.Duration" {
			names = append(names, object.Name())
		}
	}
	slices.Sort(names)
	return names, nil
}
