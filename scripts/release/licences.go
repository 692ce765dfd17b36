package main

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const (
	listFile    = "THIRD-PARTY.md"
	noticesFile = "THIRD-PARTY-NOTICES.txt"
	// fontLicence is the file of golang.org/x/image that has the terms of the font which is built in.
	fontLicence = "font/gofont/ttfs/README"
)

// listStart has what no tool can find out: the libraries that are loaded at run time, and the assets.
//
//go:embed list-start.txt
var listStart string

var (
	npmLocks    = []string{"web/package-lock.json", "e2e/testdata/libdatachannel/package-lock.json", "e2e/testdata/phone/package-lock.json"}
	licenceFile = regexp.MustCompile(`^((UN)?LICEN[CS]E|COPYING|NOTICE)\b`)
)

// knownLicences tells each licence by words of its text. A text that has none of them stops the release, until someone has read it.
var knownLicences = map[string]*regexp.Regexp{
	"Apache-2.0":   regexp.MustCompile(`Apache License,? Version 2\.0`),
	"BSD-2-Clause": regexp.MustCompile(`materials provided with the distribution\. THIS SOFTWARE`),
	"BSD-3-Clause": regexp.MustCompile(`Redistributions in binary form.* endorse or promote`),
	"CC0-1.0":      regexp.MustCompile(`CC0 1\.0 Universal`),
	"MIT":          regexp.MustCompile(`Permission is hereby granted, free of charge`),
	"Unlicense":    regexp.MustCompile(`free and unencumbered software released into the public domain`),
}

// A module is one that the programs are built from.
type module struct {
	path  string
	texts map[string]string // of its licences and notices, by the file's path in the module
}

// linkedModules returns the modules in the programs under cmd/, and Go's standard library.
func linkedModules() ([]module, error) {
	const each = "{{if .Standard}}std\t{{.Root}}\t{{.Root}}{{else if not .Module.Main}}{{.Module.Path}}\t{{.Module.Dir}}\t{{.Dir}}{{end}}"
	packages, err := output("go", "list", "-deps", "-f", each, "./cmd/...")
	if err != nil {
		return nil, err
	}
	byPath := map[string]module{}
	for line := range strings.SplitSeq(packages, "\n") {
		fields := strings.Split(line, "\t")
		path, root, dir := fields[0], fields[1], fields[2]
		if byPath[path].texts == nil {
			byPath[path] = module{path, map[string]string{}}
		}
		if err := byPath[path].readTexts(root, dir); err != nil {
			return nil, err
		}
	}
	return slices.SortedFunc(maps.Values(byPath), func(a, b module) int { return strings.Compare(a.path, b.path) }), nil
}

// readTexts adds the licences of one package, which are in its folder or in those above it, up to the module's root.
func (m module) readTexts(root, dir string) error {
	paths, _ := filepath.Glob(filepath.Join(root, "LICENSES", "*"))
	if m.path == "golang.org/x/image" {
		paths = append(paths, filepath.Join(root, fontLicence))
	}
	for ; len(dir) >= len(root); dir = filepath.Dir(dir) {
		entries, err := os.ReadDir(dir)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if licenceFile.MatchString(entry.Name()) {
				paths = append(paths, filepath.Join(dir, entry.Name()))
			}
		}
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		m.texts[strings.TrimPrefix(path, root+"/")] = string(text)
	}
	return nil
}

// licences names those whose texts the module has.
func (m module) licences() (string, error) {
	var names []string
	for file, text := range m.texts {
		before := len(names)
		for name, words := range knownLicences {
			if words.MatchString(strings.Join(strings.Fields(text), " ")) {
				names = append(names, name)
			}
		}
		if len(names) == before && !strings.Contains(file, "NOTICE") {
			return "", fmt.Errorf("%s of %s is no licence that is known; read it, and add it to knownLicences if it will do", file, m.path)
		}
	}
	if slices.Sort(names); names == nil {
		return "", fmt.Errorf("%s has no licence", m.path)
	}
	return strings.Join(slices.Compact(names), ", "), nil
}

// npmLicences returns the names of the packages in the lock files, by the licence that each states.
func npmLicences() (map[string][]string, error) {
	names := map[string][]string{}
	for _, file := range npmLocks {
		var lock struct {
			Packages map[string]struct{ License string }
		}
		text, err := os.ReadFile(file)
		if err == nil {
			err = json.Unmarshal(text, &lock)
		}
		if err != nil {
			return nil, err
		}
		delete(lock.Packages, "") // It is our own.
		for path, p := range lock.Packages {
			licence, nested := cmp.Or(p.License, "not in the lock file"), strings.Split(path, "node_modules/")
			names[licence] = append(names[licence], nested[len(nested)-1])
		}
	}
	return names, nil
}

// list returns the text of listFile.
func list(modules []module) (string, error) {
	inGo := map[string][]string{}
	for _, m := range modules {
		licences, err := m.licences()
		if err != nil {
			return "", err
		}
		inGo[licences] = append(inGo[licences], m.path)
	}
	inNPM, err := npmLicences()
	return listStart +
		"\n## Go modules\n\nThese are linked into the programs. Where a module has several licences, its own texts say which applies to what.\n" +
		table(inGo) +
		"\n## npm packages\n\nOnly the tests and the type checker use these. Our own package and pages depend on none.\n" +
		table(inNPM), err
}

func table(byLicence map[string][]string) string {
	rows := []string{"", "| licence | of |", "|---|---|"}
	for _, licence := range slices.Sorted(maps.Keys(byLicence)) {
		names := slices.Compact(slices.Sorted(slices.Values(byLicence[licence])))
		rows = append(rows, fmt.Sprintf("| %s | `%s` |", licence, strings.Join(names, "`, `")))
	}
	return strings.Join(rows, "\n") + "\n"
}

func writeList(modules []module) error {
	text, err := list(modules)
	if err != nil {
		return err
	}
	return os.WriteFile(listFile, []byte(text), 0o600)
}

// notices returns the text of noticesFile, which most of the licences require beside a binary.
func notices(modules []module) []byte {
	var all bytes.Buffer
	for _, m := range modules {
		for _, file := range slices.Sorted(maps.Keys(m.texts)) {
			fmt.Fprintf(&all, "======== %s: %s ========\n\n%s\n", m.path, file, m.texts[file])
		}
	}
	return all.Bytes()
}
