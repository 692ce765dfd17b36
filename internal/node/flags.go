package node

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/url"
	"path"
	"strconv"
	"strings"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/fetch"
)

// Flags are the settings that every role has.
type Flags struct {
	Name       string   `required:"" help:"This node's name, unique in the cell, such as relay-0."`
	Zone       string   `help:"The failure domain that the node is in. By default, one of its own."`
	Site       string   `placeholder:"NAME" help:"Where the node is, such as a city. A room that names a site gets a relay there."`
	Far        bool     `help:"This relay's site is in another region than the cell. It then serves only the speakers who are nearest to it."`
	Dir        string   `type:"path" help:"The node's own folder. By default, data/NAME."`
	Listen     string   `default:"127.0.0.1" placeholder:"HOST" help:"The address to listen on (${default})."`
	Advertise  string   `placeholder:"HOST" help:"The address at which others reach this node. By default, the one it listens on."`
	Port       int      `default:"7000" help:"The first of the node's ports, P (${default}). TCP: P for other nodes, P+1 for the public, P+2 and P+3 for etcd, or P+2 for an edge's RTMP. UDP: P for heartbeats to a control node; P and up, one for each of a relay's cores."`
	Join       []string `required:"" placeholder:"HOST:PORT" help:"The control nodes that hold the ledger. They are the members of a new cell; later, one current member is enough to find the rest. A control node that is not a member serves the API only."`
	SecretFile string   `required:"" type:"path" help:"The file with the cell's secret, from 'kiteline secret'."`
	// TLSCert keeps tokens secret, and gives the HTTP/2 that Apple's players need. It is off because it needs a certificate. Turn it on
	// unless a proxy ends TLS. Its cost was not measured; HTTP/2 does without the faster path of journal/edge-lane.md.
	TLSCert   string `name:"tls-cert" type:"path" and:"tls" placeholder:"FILE" help:"Serve the API or the feeds over HTTPS with this PEM certificate chain. A renewed file is picked up within a minute."`
	TLSKey    string `name:"tls-key" type:"path" and:"tls" placeholder:"FILE" help:"The certificate's private key."`
	PublicURL string `placeholder:"URL" help:"Where the public reaches a control node or an edge, if that is not at its advertised address: its name in the certificate, a proxy, or a CDN."`
	// DebugAddr gives metrics, profiles, and the readiness of every role. It is off because it has no authentication. Turn it on in
	// production, at a private address. Its cost was not measured, and no journal entry covers it.
	DebugAddr string     `placeholder:"HOST:PORT" help:"Serve /healthz, /readyz, /metrics and /debug/pprof here, in the clear. Keep it private."`
	LogLevel  slog.Level `default:"info" help:"debug, info, warn or error."`
	// Seams lets a test step the wall clock, which nothing outside the process can do. It gains a user nothing, so it is off, and is
	// for the lab alone. See journal/faults-from-outside.md.
	Seams string `type:"path" hidden:"" help:"For fault tests: a file that steps this node's wall clock."`

	Machine      string  `group:"Capacity" placeholder:"NAME" help:"The machine that the node runs on. Nodes on one machine share its CPUs and its link, and fail together. By default, the kernel's boot ID."`
	LinkMbps     float64 `group:"Capacity" placeholder:"N" help:"What the machine's network link carries in each direction, in Mbit/s. By default, the speed of the physical interface that the node listens on, or no limit if the kernel does not know it."`
	RoomsPerCore float64 `group:"Capacity" placeholder:"N" help:"How many standard rooms of six keep one core of this relay or mixer completely busy. By default, it measures that at its first start."`

	// S3 leaves copies and repair to the service. No gain was measured. It is off because it needs a service, and has been tried only
	// against Ceph. Turn it on, before a cell's first start, if you have one and no disks to spare. See journal/cost-of-saving.md.
	S3       string `name:"s3" env:"KITELINE_S3" group:"S3 in place of disks" placeholder:"URL" help:"Keep the feeds in this bucket, as in https://HOST/BUCKET/PREFIX. Give it to every node but the relays, with credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, in ~/.aws, or by the machine's role."`
	S3Region string `name:"s3-region" env:"KITELINE_S3_REGION" group:"S3 in place of disks" default:"us-east-1" help:"The bucket's region (${default})."`
	// CellName is a control node's --cell, which the role's own settings parse.
	CellName string `kong:"-"`

	EtcdFlags `group:"An etcd of your own"`
}

// Offsets from Flags.Port. The ledger's member takes the two that follow.
const publicPort = 1

// maxPort leaves room above Flags.Port for a relay's loops.
const maxPort = 65535 - 256

// AfterApply refuses a name that no path of the API could hold. Validate would do so before missing flags are listed.
func (f *Flags) AfterApply() error {
	if f.Name == "" || f.Name == "." || f.Name == ".." {
		return fmt.Errorf("--name must be a name such as relay-0, not %q", f.Name)
	}
	return nil
}

// Validate refuses settings that cannot work.
func (f *Flags) Validate() error {
	if f.Far && f.Site == "" {
		return errors.New("--far needs --site")
	}
	if f.Port < 1 || f.Port > maxPort {
		return fmt.Errorf("--port must be from 1 to %d, not %d", maxPort, f.Port)
	}
	if !(f.LinkMbps >= 0 && f.RoomsPerCore >= 0) || math.IsInf(f.LinkMbps+f.RoomsPerCore, 0) {
		return fmt.Errorf("--link-mbps and --rooms-per-core must be positive numbers, not %v and %v", f.LinkMbps, f.RoomsPerCore)
	}
	if ip := net.ParseIP(f.Listen); f.Advertise == "" && ip != nil && ip.IsUnspecified() {
		return errors.New("--listen names every address, so --advertise must say at which one others reach this node")
	}
	if _, ok := fetch.ParseURL(f.PublicURL, "http"); f.PublicURL != "" && !ok || strings.ContainsAny(f.PublicURL, "?#") {
		return fmt.Errorf("--public-url must be like https://live.example.com, not %q", f.PublicURL)
	}
	if u, ok := fetch.ParseURL(f.S3, "http"); f.S3 != "" && (!ok || len(u.Path) < 2) {
		return fmt.Errorf("--s3 must be like https://s3.example.com/bucket, not %q", f.S3)
	}
	for _, addr := range f.Join {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return fmt.Errorf("--join takes HOST:PORT: %w", err)
		}
	}
	return f.validate()
}

// Storage says where the flags have the cell's packs. A bucket goes by its name and prefix, since
// nodes may reach one service at different hosts.
func (f *Flags) Storage() string {
	if u, err := url.Parse(f.S3); f.S3 != "" && err == nil {
		return "S3, in " + strings.Trim(path.Clean(u.Path), "/")
	}
	return ledger.OnDisks
}

// BucketHost returns the host at which the node reaches its bucket, or "" if it has none.
func (f *Flags) BucketHost() string {
	u, err := url.Parse(f.S3)
	if err != nil {
		return ""
	}
	return strings.ToLower(u.Host)
}

// Addr returns the address at which other nodes reach this one.
func (f *Flags) Addr() string { return hostPort(f.Advertise, f.Port) }

// ListenAddr returns the address at which this node listens for the others.
func (f *Flags) ListenAddr() string { return hostPort(f.Listen, f.Port) }

// url returns where the public reaches a control node or an edge.
func (f *Flags) url() string {
	switch {
	case f.PublicURL != "":
		return strings.TrimSuffix(f.PublicURL, "/")
	case f.TLSCert != "":
		return "https://" + hostPort(f.Advertise, f.Port+publicPort)
	}
	return "http://" + hostPort(f.Advertise, f.Port+publicPort)
}

func hostPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
