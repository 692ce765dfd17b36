package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"kiteline.dev/kiteline/internal/sys/textfile"
)

// configFlag is the path of a JSON file of flags.
type configFlag string

// BeforeResolve is kong's hook, with which the file supplies the flags that the command line lacks.
func (configFlag) BeforeResolve(ctx *kong.Context, trace *kong.Path, root *cli) error {
	path, _ := ctx.FlagValue(trace.Flag).(configFlag)
	if path == "" {
		return errors.New("--config names no file")
	}
	text, err := textfile.Read(kong.ExpandPath(string(path)))
	if err != nil {
		return fmt.Errorf("--config: %w", err)
	}
	root.configRead = path
	file, err := parseConfig(text)
	ctx.AddResolver(file)
	return err
}

// A configFile holds the settings of --config by their [bareName].
type configFile map[string]setting

type setting struct {
	key   string // as the file spells it
	value any
}

// bareName is the same for every spelling of a flag: debug-addr, debug_addr or debugAddr.
func bareName(key string) string {
	return strings.ToLower(strings.NewReplacer("-", "", "_", "").Replace(key))
}

func parseConfig(text []byte) (configFile, error) {
	const want = `write one JSON object, such as {"port": 7000}, with no comments or trailing commas`
	if len(bytes.TrimSpace(text)) == 0 {
		return nil, errors.New("the file is empty; " + want)
	}
	if syntax, bad := errors.AsType[*json.SyntaxError](json.Unmarshal(text, new(json.RawMessage))); bad {
		return nil, fmt.Errorf("line %d: %w; %s", 1+bytes.Count(text[:syntax.Offset-1], []byte("\n")), syntax, want)
	}
	// The text is valid, so the decoder cannot fail. It goes key by key, as a map would hide a repeated one.
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber()
	if opening, _ := d.Token(); opening != json.Delim('{') {
		return nil, errors.New("the file holds no object; " + want)
	}
	file := configFile{}
	for d.More() {
		key, _ := d.Token()
		s := setting{key: fmt.Sprint(key)}
		_ = d.Decode(&s.value)
		if earlier, repeated := file[bareName(s.key)]; repeated {
			return nil, fmt.Errorf("%q and %q set the same flag; keep one", earlier.key, s.key)
		}
		if _, section := s.value.(map[string]any); section {
			return nil, fmt.Errorf("%q holds an object; put every flag at the top level", s.key)
		}
		file[bareName(s.key)] = s
	}
	if _, nested := file["config"]; nested {
		return nil, errors.New("one config file cannot name another")
	}
	return file, nil
}

// isSetting reports whether a flag may come from the file: it may if it has a variable. The others mean something else in
// another command, such as a room's own --retention, or give a consent that must be typed each time.
func isSetting(flag *kong.Flag) bool { return len(flag.Envs) > 0 }

// Resolve implements [kong.Resolver]. It gives each value as the text of a command line, so that a flag has one parser.
// Given a JSON number, kong would take a duration as nanoseconds, and cut the fraction off an integer.
func (f configFile) Resolve(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	value := f[bareName(flag.Name)].value
	list, isList := value.([]any)
	switch {
	case value == nil || !isSetting(flag):
		return nil, nil
	case !isList || !flag.IsSlice():
		return flagText(value)
	}
	texts, items := make([]string, len(list)), make([]any, len(list))
	for i, item := range list {
		text, err := flagText(item)
		if err != nil {
			return nil, err
		}
		texts[i], items[i] = text, text
	}
	if hasSeparator := flag.Tag.Sep != -1; hasSeparator {
		return strings.Join(texts, string(flag.Tag.Sep)), nil
	}
	return items, nil
}

func flagText(value any) (string, error) {
	switch value.(type) {
	case string, json.Number, bool:
		return fmt.Sprint(value), nil
	}
	return "", errors.New("expected a string, a number, true or false")
}

// Validate refuses a key that no command has a flag for. A node that passed over a misspelt
// tls-cert or etcd-prefix would do harm. One file may still serve several roles.
func (f configFile) Validate(app *kong.Application) error {
	unknown, unread := maps.Clone(f), maps.Clone(f)
	_ = kong.Visit(app, func(v kong.Visitable, next kong.Next) error { // The visitor returns no error.
		if flag, ok := v.(*kong.Flag); ok {
			if delete(unknown, bareName(flag.Name)); isSetting(flag) {
				delete(unread, bareName(flag.Name))
			}
		}
		return next(nil)
	})
	switch {
	case len(unknown) > 0:
		return fmt.Errorf("the file has keys that name no flag: %s", unknown.keys())
	case len(unread) > 0:
		return fmt.Errorf("the file has flags that are for the command line only: %s", unread.keys())
	}
	return nil
}

func (f configFile) keys() string {
	var keys []string
	for _, s := range f {
		keys = append(keys, s.key)
	}
	slices.Sort(keys)
	return strings.Join(keys, ", ")
}
