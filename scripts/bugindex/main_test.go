package main

import (
	"strings"
	"testing"
	"testing/fstest"
)

func project() fstest.MapFS {
	return fstest.MapFS{
		"docs/known-issues.md":  {Data: []byte("[it is late](../journal/bugs/late.md#what-is-left)")},
		"docs/limits.md":        {Data: []byte("[late](../journal/bugs/late.md) and [far](../journal/bugs/far.md)")},
		"journal/bugs/late.md":  {Data: []byte("# Late\n\n**Role.** Relay.\n")},
		"journal/bugs/far.md":   {Data: []byte("# Far\n\n**Role.** Relay.\n")},
		"journal/bugs/wrong.md": {Data: []byte("# Wrong\n\n**Role.** Mixer.\n")},
		indexFile:               {Data: []byte("an older index")},
	}
}

func TestABugIsListedUnderItsRoleWithTheStatusThatTheManualGivesIt(t *testing.T) {
	groups, err := readBugs(project())
	if err != nil {
		t.Fatal(err)
	}
	index := render(groups)
	for _, want := range []string{
		"| [Relay](#relay) | 1 | 1 | 0 |",
		"## Relay\n\n**Open**\n\n- [Late](late.md)\n\n**Limits**\n\n- [Far](far.md)\n",
		"## Mixer\n\n**Closed**\n\n- [Wrong](wrong.md)\n",
	} {
		if !strings.Contains(index, want) {
			t.Errorf("the index lacks %q:\n%s", want, index)
		}
	}
}

func TestABugWithoutAKnownRoleIsNamedInTheError(t *testing.T) {
	for _, text := range []string{"# New\n", "# New\n\n**Role.** Nobody.\n", "**Role.** Relay.\n"} {
		files := project()
		files["journal/bugs/new.md"] = &fstest.MapFile{Data: []byte(text)}
		if _, err := readBugs(files); err == nil || !strings.Contains(err.Error(), "journal/bugs/new.md") {
			t.Errorf("%q: got %v", text, err)
		}
	}
}
