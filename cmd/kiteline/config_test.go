package main

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

func writeConfig(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "node.json")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func parseNode(t *testing.T, role string, args ...string) (*cli, error) {
	if role != "up" {
		args = append(args, "--name=n", "--join=a:1", "--secret-file=s")
	}
	root := new(cli)
	_, err := root.parse(root.parser(t.Context()), append([]string{role}, args...))
	root.Config, root.configRead = "", ""
	return root, err
}

func TestAConfigIsReadExactlyAsFlagsAre(t *testing.T) {
	for _, c := range []struct{ role, config, flags string }{
		{"store", `{"retention": 2592000}`, "--retention=2592000"},
		{"store", `{"retention": 0.5}`, "--retention=0.5"},
		{"store", `{"retention": 0}`, "--retention=0"},
		{"store", `{"retention": "720h", "keepFree": 2.5, "zone": null}`, "--retention=720h --keep-free=2.5"},
		{"store", `{"retention": true}`, "--retention=true"},
		{"store", `{"port": 7000.5}`, "--port=7000.5"},
		{"store", `{"port": "7100", "zone": 12345678901234567890}`, "--port=7100 --zone=12345678901234567890"},
		{"control", `{"seat_timeout": 60}`, "--seat-timeout=60"},
		{"control", `{"peer": ["a:1,b:2", "c:3"]}`, "--peer=a:1,b:2 --peer=c:3"},
		{"control", `{"trusted-proxies": ["10.0.0.0/8"]}`, "--trusted-proxies=10.0.0.0/8"},
		{"up", `{"flag": ["--turn=a,b", "--zone=c"]}`, "--flag=--turn=a,b --flag=--zone=c"},
	} {
		want, wantErr := parseNode(t, c.role, strings.Fields(c.flags)...)
		got, err := parseNode(t, c.role, "--config", writeConfig(t, c.config))
		if (err == nil) != (wantErr == nil) || err == nil && !reflect.DeepEqual(got, want) {
			t.Errorf("%s (%v) differs from %s (%v)", c.config, err, c.flags, wantErr)
		}
	}
}

func TestAConfigWorksHoweverAnEditorSavesIt(t *testing.T) {
	const text = "{\r\n\t\"retention\": \"720h\"\r\n}\r\n\r\n"
	little, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	big, _ := unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(text)
	for _, saved := range []string{text, "\ufeff" + text, little, big} {
		t.Setenv("KITELINE_CONFIG", writeConfig(t, saved))
		if got, err := parseNode(t, "store"); err != nil || got.Store.Retention != 720*time.Hour {
			t.Errorf("%q gives %v, %v", saved, got.Store.Retention, err)
		}
	}
}

func TestAConfigsErrorNamesTheFileAndTheCause(t *testing.T) {
	for text, cause := range map[string]string{
		"":                                   "empty",
		"{\n\"port\": 7000,\n}":              "line 3",
		"// store\n{}":                       "line 1",
		`{"port": 7000`:                      "line 1",
		"{}\n{\"retention\": \"1h\"}":        "line 2",
		"null":                               "no object",
		`{"keep-free": 1, "keep_free": 2}`:   "same flag",
		`{"retention": 2592000}`:             "--retention",
		`{"retention": ["1h"]}`:              "--retention",
		`{"yes": true}`:                      "command line only",
		`{"port": 0}`:                        "--port",
		`{"retension": "1h"}`:                "retension",
		`{"store": {"retention": "720h"}}`:   "top level",
		`{"config": "/etc/kiteline/a.json"}`: "another",
	} {
		_, err := parseNode(t, "store", "--config", writeConfig(t, text))
		if err == nil || !strings.Contains(err.Error(), "node.json") || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives %v, which should name the file and say %q", text, err, cause)
		}
	}
}

func TestAConfigsKeyMeansWhatItsVariableMeans(t *testing.T) {
	config := writeConfig(t, `{"retention": "5s", "cell": "east", "name": "store-0", "site": "oslo", "token": "t"}`)
	t.Setenv("KITELINE_SITE", "oslo")
	parse := func(args ...string) *cli {
		root := new(cli)
		if _, err := root.parse(root.parser(t.Context()), append(args, "--config", config)); err != nil {
			t.Fatal(err)
		}
		return root
	}
	if got := parse("room", "create").Room.Create; got.Retention != 0 || got.Cell != "" || got.Site != "" || got.Token != "t" {
		t.Errorf("the nodes' settings make a room with %+v", got)
	}
	if got := parse("room", "create", "--retention=1h").Room.Create.Retention; got != time.Hour {
		t.Errorf("--retention=1h gives %v", got)
	}
	if got, err := parseNode(t, "store", "--config", config); err != nil || got.Store.Retention != 5*time.Second {
		t.Errorf("a store has the retention %v (%v)", got.Store.Retention, err)
	}
}

func TestOnlyTheCommandLineForcesACommand(t *testing.T) {
	t.Setenv("KITELINE_FORCE", "true")
	for _, args := range [][]string{{"cell", "remove", "west"}, {"recover"}} {
		root := new(cli)
		if _, err := root.parse(root.parser(t.Context()), args); err != nil || root.Cell.Remove.Force || root.Recover.Force {
			t.Errorf("a variable forces %v (%v)", args, err)
		}
		_, err := root.parse(root.parser(t.Context()), append(args, "--config", writeConfig(t, `{"force": true}`)))
		if err == nil || !strings.Contains(err.Error(), "command line only") {
			t.Errorf("a file forces %v (%v)", args, err)
		}
	}
}

func TestTheCommandLineOutranksTheFileWhichOutranksAVariable(t *testing.T) {
	t.Setenv("KITELINE_ZONE", "variable")
	got, err := parseNode(t, "store", "--config", writeConfig(t, `{"zone": "file", "site": "file"}`), "--site=line")
	if err != nil || got.Store.Zone != "file" || got.Store.Site != "line" {
		t.Errorf("the zone is from the %s, and the site from the %s (%v)", got.Store.Zone, got.Store.Site, err)
	}
}

func TestANodeNeedsANameThatACommandCanAddress(t *testing.T) {
	for _, name := range []string{"", ".", ".."} {
		root := new(cli)
		_, err := root.parse(root.parser(t.Context()), []string{"store", "--join=a:1", "--secret-file=s", "--name", name})
		if err == nil || !strings.Contains(err.Error(), "--name") {
			t.Errorf("%q gives %v", name, err)
		}
	}
}
