package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/ledger/member"
	"kiteline.dev/kiteline/internal/sys/textfile"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// EtcdFlags name an etcd that the operator runs, in place of the embedded one.
type EtcdFlags struct {
	// Etcd uses a cluster that the operator already runs. No gain was measured. It is off because relays and mixers must then follow every
	// room, which cost each 5.5 MB at 4,000 rooms. Turn it on, before a cell's first start, if policy demands it. See journal/shares.md.
	Etcd       []string `placeholder:"HOST:PORT" help:"Keep the ledger in this etcd, and embed none. List every member. The control nodes of --join still keep the time."`
	EtcdPrefix string   `default:"/kiteline/" help:"What all of the cell's keys start with in that etcd (${default}). Each cell needs its own."`
	EtcdCA     string   `name:"etcd-ca" type:"path" placeholder:"FILE" help:"The PEM authority of that etcd's certificates. Without it, nodes speak to etcd in the clear."`
	EtcdCert   string   `type:"path" and:"etcd-cert" placeholder:"FILE" help:"The PEM certificate with which this node proves itself to that etcd."`
	EtcdKey    string   `type:"path" and:"etcd-cert" placeholder:"FILE" help:"The certificate's private key."`
}

func (f *EtcdFlags) embedded() bool { return len(f.Etcd) == 0 }

func (f *EtcdFlags) validate() error {
	for _, addr := range f.Etcd {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return fmt.Errorf("--etcd takes HOST:PORT, with no scheme: %w", err)
		}
	}
	switch {
	case f.embedded() && f.EtcdCA != "":
		return errors.New("--etcd-ca is for an etcd that --etcd names")
	case f.EtcdCA == "" && f.EtcdCert != "":
		return errors.New("--etcd-cert needs --etcd-ca")
	}
	return nil
}

func (f *EtcdFlags) tls() (*tls.Config, error) {
	if f.EtcdCA == "" {
		return nil, nil
	}
	pem, err := textfile.Read(f.EtcdCA)
	if err != nil {
		return nil, fmt.Errorf("read --etcd-ca: %w", err)
	}
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	if !config.RootCAs.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("--etcd-ca: there is no PEM certificate in %s", f.EtcdCA)
	}
	if f.EtcdCert != "" {
		cert, err := textfile.KeyPair(f.EtcdCert, f.EtcdKey)
		if err != nil {
			return nil, fmt.Errorf("read --etcd-cert and --etcd-key: %w", err)
		}
		config.Certificates = []tls.Certificate{cert}
	}
	return config, nil
}

// DialLedger returns an unfenced client of the ledger that the flags name, for the operator's tools.
func (f *Flags) DialLedger(identity *mesh.Identity) (*ledger.Client, error) {
	return f.dialLedger(identity, f.Join, ledger.Config{})
}

// ledgerConfig returns what a node's client needs to check a ledger.
func (n *Node) ledgerConfig() ledger.Config {
	config := ledger.Config{Node: n.Name, Addr: n.Addr(), Superblock: n.Superblock()}
	if n.bucket != nil {
		config.BucketSuperblocks, config.BucketHost = n.bucketSuperblocks, n.BucketHost()
	}
	if !n.embedded() {
		config.OthersStayed = func(ctx context.Context) bool { return n.othersStayed(ctx, n.Mirror.Nodes()) }
	}
	return config
}

func (f *Flags) dialLedger(identity *mesh.Identity, seeds []string, config ledger.Config) (_ *ledger.Client, err error) {
	if f.embedded() {
		config.TLS = identity.TLS()
		config.Endpoints, err = member.Endpoints(seeds)
	} else {
		config.Endpoints, config.Prefix = f.Etcd, f.EtcdPrefix
		config.TLS, err = f.tls()
	}
	if err != nil {
		return nil, err
	}
	return ledger.Dial(config)
}
