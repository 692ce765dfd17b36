package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

// A configFile holds the values of --config by flag name, in any spelling: debug-addr, debug_addr or debugAddr.
type configFile map[string]any

func loadConfig(r io.Reader) (kong.Resolver, error) {
	var file configFile
	return &file, json.NewDecoder(r).Decode(&file)
}

func sameName(key, flag string) bool {
	bare := strings.NewReplacer("-", "", "_", "")
	return strings.EqualFold(bare.Replace(key), bare.Replace(flag))
}

// Resolve implements [kong.Resolver].
func (f configFile) Resolve(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
	for key, value := range f {
		if sameName(key, flag.Name) {
			return value, nil
		}
	}
	return nil, nil
}

// Validate refuses a key that no command has a flag for. A node that passed over a misspelt
// tls-cert or etcd-prefix would do harm. One file may still serve several roles.
func (f configFile) Validate(app *kong.Application) error {
	unknown := maps.Clone(f)
	_ = kong.Visit(app, func(v kong.Visitable, next kong.Next) error { // The visitor returns no error.
		if flag, ok := v.(*kong.Flag); ok {
			maps.DeleteFunc(unknown, func(key string, _ any) bool { return sameName(key, flag.Name) })
		}
		return next(nil)
	})
	if len(unknown) > 0 {
		return fmt.Errorf("--config has keys that name no flag: %s", strings.Join(slices.Sorted(maps.Keys(unknown)), ", "))
	}
	return nil
}
