// Bugindex writes journal/bugs/README.md, which lists the journal's bugs by role and status.
// A bug's file names its role, and the manual's links to that file give its status.
//
//	go run ./scripts/bugindex [-check]
package main

import (
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
)

const indexFile = "journal/bugs/README.md"

const preface = `# Bugs, by role and status

Each file says how a bug showed, what caused it, the fix or the attempt, its cost, and the test. Its last line names a role.
A bug is open, wholly or in part, while [the known issues](../../docs/known-issues.md) link to it.
It is a limit while [the limits](../../docs/limits.md) do. ` + "`go run ./scripts/bugindex` writes this page.\n"

var (
	roles = []string{"Relay", "Mixer", "Control", "Ledger", "Store", "Edge", "Clients", "Operation", "Tests"}

	// A bug has the first status whose page links to it. The last status has no page.
	statuses = []struct{ name, page string }{{"Open", "docs/known-issues.md"}, {"Limits", "docs/limits.md"}, {"Closed", ""}}

	titlePattern = regexp.MustCompile(`\A# (.+)`)
	rolePattern  = regexp.MustCompile(`(?m)^\*\*Role\.\*\* (\w+)\.$`)
)

// A group is one list of the index.
type group struct{ role, status string }

func main() {
	check := flag.Bool("check", false, "write nothing, and fail if the index is out of date")
	flag.Parse()
	log.SetFlags(0)
	groups, err := readBugs(os.DirFS("."))
	if err != nil {
		log.Fatal(err)
	}
	index := render(groups)
	if !*check {
		err = os.WriteFile(indexFile, []byte(index), 0o644)
	} else if old, _ := os.ReadFile(indexFile); string(old) != index { // A missing index is out of date too.
		err = fmt.Errorf("%s is out of date: run `go run ./scripts/bugindex`", indexFile)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// readBugs returns a Markdown link for each bug of a project, in the order of the files' names.
func readBugs(project fs.FS) (map[group][]string, error) {
	files, _ := fs.Glob(project, "journal/bugs/*.md") // Only a malformed pattern is an error.
	groups := map[group][]string{}
	for _, file := range files {
		if file == indexFile {
			continue
		}
		text, err := fs.ReadFile(project, file)
		if err != nil {
			return nil, err
		}
		title, role := titlePattern.FindSubmatch(text), rolePattern.FindSubmatch(text)
		if title == nil || role == nil || !slices.Contains(roles, string(role[1])) {
			return nil, fmt.Errorf("%s needs a title, and a line such as \"**Role.** Relay.\" with one of %v", file, roles)
		}
		status, err := statusOf(project, file)
		if err != nil {
			return nil, err
		}
		g := group{string(role[1]), status}
		groups[g] = append(groups[g], fmt.Sprintf("[%s](%s)", title[1], path.Base(file)))
	}
	return groups, nil
}

func statusOf(project fs.FS, file string) (string, error) {
	last := len(statuses) - 1
	for _, status := range statuses[:last] {
		page, err := fs.ReadFile(project, status.page)
		if err != nil || strings.Contains(string(page), file) {
			return status.name, err
		}
	}
	return statuses[last].name, nil
}

func render(groups map[group][]string) string {
	counts, lists := "\n| role |", ""
	for _, status := range statuses {
		counts += " " + strings.ToLower(status.name) + " |"
	}
	counts += "\n|---|" + strings.Repeat("---|", len(statuses))
	for _, role := range roles {
		counts += fmt.Sprintf("\n| [%s](#%s) |", role, strings.ToLower(role))
		lists += "\n## " + role + "\n"
		for _, status := range statuses {
			links := groups[group{role, status.name}]
			counts += fmt.Sprintf(" %d |", len(links))
			if len(links) > 0 {
				lists += fmt.Sprintf("\n**%s**\n\n- %s\n", status.name, strings.Join(links, "\n- "))
			}
		}
	}
	return preface + counts + "\n" + lists
}
