//go:build deps

// Package deps pins the libraries until the code that uses them is written.
package deps

import (
	_ "github.com/alecthomas/kong"
	_ "github.com/anishathalye/porcupine"
	_ "github.com/danielgtaylor/huma/v2"
	_ "github.com/danielgtaylor/huma/v2/adapters/humago"
	_ "github.com/golang-jwt/jwt/v5"
	_ "github.com/prometheus/client_golang/prometheus/promhttp"
	_ "github.com/pion/webrtc/v4"
	_ "go.etcd.io/etcd/server/v3/embed"
	_ "go.etcd.io/etcd/client/v3"
	_ "github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	_ "github.com/bluenviron/gohlslib/v2/pkg/playlist"
	_ "github.com/maypok86/otter/v2"
	_ "github.com/chromedp/chromedp"
	_ "go.yaml.in/yaml/v3"
	_ "golang.org/x/sync/errgroup"
	_ "golang.org/x/time/rate"
	_ "golang.org/x/sys/unix"
	_ "github.com/cespare/xxhash/v2"
	_ "pgregory.net/rapid"
	_ "github.com/google/go-cmp/cmp"
)
