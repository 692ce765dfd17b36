package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/mesh"
	"kiteline.dev/kiteline/internal/wire/token"
)

type viewerTokenCmd struct {
	inRoom
	Life time.Duration `default:"6h" help:"How long the token is good for (${default}), from 1s to 168h."`
}

func (c *viewerTokenCmd) Run(ctx context.Context) error {
	if c.Life < time.Second {
		return fmt.Errorf("--life must be at least 1s, not %v", c.Life)
	}
	ask := api.ViewerRequest{TTLS: int64(c.Life.Seconds())}
	return operate(&c.operator,
		func(cell *api.Client) (api.ViewerToken, error) { return cell.AdmitViewer(ctx, c.Room, ask) },
		func(w io.Writer, t api.ViewerToken) {
			fmt.Fprintf(w, "Page\t%s\nFeed\t%s\nExpires\t%s\n", t.Watch, t.Feed, t.Expires.Format(time.RFC3339))
		})
}

type viewerKeysCmd struct{ secretFlag }

func (c *viewerKeysCmd) Run() error {
	return c.derive(func(secret mesh.Secret) string { return strings.Join(token.NewViewerKeys(secret).Texts(), ",") })
}
