package browsers

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/netip"
	"strings"
	"time"

	"kiteline.dev/kiteline/internal/wire/api"
)

// An ocean lies between one browser and the nodes of the other region. Signaling does not cross it, so a join's time says nothing.
type ocean struct {
	delay   time.Duration
	region  int                // the browser's
	regions map[netip.Addr]int // the nodes'
}

// cross calls arrive once a datagram has got to a relay's region, or from it.
func (o ocean) cross(relay netip.Addr, arrive func()) {
	if o.delay == 0 || o.regions[relay] == o.region {
		arrive()
	} else {
		time.AfterFunc(o.delay, arrive)
	}
}

// rerouteProbes replaces the addresses that signaling gives for probes, as rerouteAnswer does with candidates.
func (g *gateway) rerouteProbes(ctx context.Context, r *http.Response) {
	if g.ocean.delay == 0 || !strings.HasSuffix(r.Request.URL.Path, "/signals") {
		return
	}
	from := r.Body
	rerouted, to := io.Pipe()
	r.Body = rerouted
	go func() {
		defer from.Close()
		defer to.Close()
		lines := bufio.NewScanner(from)
		for lines.Buffer(nil, api.MaxSignal); lines.Scan(); {
			if _, err := io.WriteString(to, g.rerouteSignal(ctx, lines.Text())+"\n"); err != nil {
				return
			}
		}
	}()
}

func (g *gateway) rerouteSignal(ctx context.Context, line string) string {
	var signal api.Signal
	if json.Unmarshal([]byte(strings.TrimPrefix(line, "data: ")), &signal) != nil || signal.Sites == nil {
		return line
	}
	for _, site := range signal.Sites.List {
		for _, probe := range site.Probes {
			front, _ := g.forward(ctx, probe) // Without a port, that probe is lost.
			line = strings.ReplaceAll(line, probe, front.String())
		}
	}
	return line
}
