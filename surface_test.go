package kiteline

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"sync"
	"testing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestAnImporterCanNameEveryType(t *testing.T) {
	aliases, seen := string(must(os.ReadFile("types.go"))), map[reflect.Type]bool{}
	var visit func(reflect.Type, string)
	visit = func(typ reflect.Type, where string) {
		if seen[typ] {
			return
		}
		seen[typ] = true
		if strings.Contains(typ.PkgPath(), "/internal/") && !strings.Contains(aliases, "= "+typ.String()+"\n") {
			t.Errorf("types.go has no name for %s, of %s", typ, where)
		}
		switch typ.Kind() {
		case reflect.Map:
			visit(typ.Key(), where)
			visit(typ.Elem(), where)
		case reflect.Pointer, reflect.Slice, reflect.Array:
			visit(typ.Elem(), where)
		case reflect.Func:
			for in := range typ.Ins() {
				visit(in, where)
			}
			for out := range typ.Outs() {
				visit(out, where)
			}
		case reflect.Struct:
			for f := range typ.Fields() {
				if f.IsExported() && f.Tag.Get("hidden") == "" {
					visit(f.Type, typ.String()+"."+f.Name)
				}
			}
		default:
		}
	}
	visit(reflect.TypeOf(ReadWebhook), "ReadWebhook")
	for _, typ := range []reflect.Type{reflect.TypeFor[*Client](), reflect.TypeFor[*Secret]()} {
		for method := range typ.Methods() {
			visit(method.Type, method.Name)
		}
	}
}

// WHIP is for encoders, and POST /v1/rooms for clients that do not open rooms by their ids.
func TestTheClientHasEveryRoute(t *testing.T) {
	mux := http.NewServeMux()
	var uncalled sync.Map
	for _, file := range must(filepath.Glob("internal/control/*.go")) {
		for _, match := range regexp.MustCompile(`s\.route\("([^"]+)"`).FindAllStringSubmatch(string(must(os.ReadFile(file))), -1) {
			if route := match[1]; !strings.HasSuffix(route, "/whip") && route != "POST /v1/rooms" {
				uncalled.Store(route, true)
				mux.HandleFunc(route, func(w http.ResponseWriter, _ *http.Request) {
					uncalled.Delete(route)
					http.Error(w, `{"code": "forbidden", "reason": "a known route"}`, http.StatusForbidden)
				})
			}
		}
	}
	server := httptest.NewServer(mux)
	defer server.Close()
	for method, call := range reflect.ValueOf(must(NewClient([]string{server.URL + "/"}, "token", nil))).Methods() {
		var args []reflect.Value
		for in := range call.Type().Ins() {
			switch {
			case in == reflect.TypeFor[context.Context]():
				args = append(args, reflect.ValueOf(t.Context()))
			case in.Kind() == reflect.String:
				args = append(args, reflect.ValueOf("name").Convert(in))
			default:
				args = append(args, reflect.Zero(in))
			}
		}
		results := call.Call(args)
		if err, fails := results[len(results)-1].Interface().(error); fails && CodeOf(err) != Forbidden {
			t.Errorf("%s gets %v", method.Name, err)
		}
	}
	for route := range uncalled.Range {
		t.Errorf("no method calls %s", route)
	}
}

func TestAClientNeedsURLs(t *testing.T) {
	for _, urls := range [][]string{nil, {""}, {"127.0.0.1:7001"}, {"http://127.0.0.1", "ftp://127.0.0.1"}} {
		if _, err := NewClient(urls, "token", nil); err == nil {
			t.Errorf("%q is taken", urls)
		}
	}
}
