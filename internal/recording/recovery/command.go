package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/node"
	"kiteline.dev/kiteline/internal/recording/bucket"
	"kiteline.dev/kiteline/internal/recording/pack"
	"kiteline.dev/kiteline/internal/sys/clock"
	"kiteline.dev/kiteline/internal/sys/retry"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// Command is `kiteline recover`.
type Command struct {
	Join       []string `placeholder:"HOST:PORT" help:"The control nodes, which must be running on empty folders or on a restored backup."`
	Store      []string `placeholder:"HOST:PORT" help:"Every store of the cell. All but one, or all outside one zone, must be running."`
	SecretFile string   `type:"path" placeholder:"FILE" help:"The file with the cell's secret."`
	S3         string   `name:"s3" env:"KITELINE_S3" placeholder:"URL" help:"The cell's bucket, in place of --store."`
	S3Region   string   `name:"s3-region" env:"KITELINE_S3_REGION" default:"us-east-1" help:"The bucket's region (${default})."`

	// DryRun shows what a recovery would keep and lose. It is off because the command's job is to rebuild. Turn it on for a first run,
	// which reads as much as the real one. See journal/recovery.md.
	DryRun bool `help:"Report what would be recovered, and change nothing."`
	// Force brings a cell back without stores that are lost for good. There is no gain to measure. It is off because recordings may
	// come back short, and deleted ones may return. Turn it on only when those stores cannot be started. See journal/recovery.md.
	Force bool `env:"-" help:"Go on although too many stores are absent or empty, or saved data cannot be read."`
	// CellID lets a recovery take packs that cannot be shown to be this ledger's. There is no gain to measure. It is empty because they
	// may be another cell's, whose ledger is only down. Give it only when the command asks. See journal/whose-packs-a-recovery-takes.md.
	CellID string `env:"-" placeholder:"ID" help:"Say that the stores or the bucket of the cell with this id are the right ones, if the command cannot tell."`
	// SameBucket lets nodes use a host of S3 that none of them can check. There is no gain to measure.
	// It is off because what is saved to a replica is announced and cannot be served. Turn it on only for another way to the bucket itself.
	// See journal/bugs/a-replica-passed-for-the-bucket.md.
	SameBucket bool          `env:"-" help:"Rebuild nothing, but say that the host of --s3 leads to the cell's own bucket, and to no replica."`
	Wait       time.Duration `default:"20s" help:"How long to wait for the ledger or a node to answer (${default})."`

	node.EtcdFlags `group:"An etcd of your own"`
}

// Run rebuilds the ledger.
func (c *Command) Run(ctx context.Context) error {
	if c.SecretFile == "" || len(c.Join)+len(c.Etcd) == 0 || len(c.Store) == 0 && c.S3 == "" {
		return errors.New("give --secret-file, --join or --etcd, and --store or --s3")
	}
	secret, err := mesh.ReadSecret(c.SecretFile)
	if err != nil {
		return err
	}
	identity, err := mesh.NewIdentity(secret, "recover")
	if err != nil {
		return err
	}
	flags := node.Flags{Join: c.Join, S3: c.S3, S3Region: c.S3Region, EtcdFlags: c.EtcdFlags}
	kv, err := flags.DialLedger(identity)
	if err != nil {
		return err
	}
	defer kv.Close()

	peers := mesh.New(identity)
	r := &recovery{
		kv: kv, storage: flags.Storage(), bucketHost: flags.BucketHost(), wait: c.Wait, force: c.Force, dryRun: c.DryRun, out: os.Stdout,
		cellID: c.CellID, secret: secret, mesh: peers.HTTP,
	}
	r.quiesce = bucket.WriteLease // Stores with disks hear of the halt sooner.
	r.firstSalt = ledger.SaltsOf(secret.Key(ledger.FirstSaltPurpose))
	if _, err = await(ctx, c.Wait, func(ctx context.Context) (ledger.Identity, error) { return ledger.ReadIdentity(ctx, kv) }); err != nil {
		return fmt.Errorf("start all the control nodes first: %w", errors.Join(err, kv.Trouble()))
	}
	if c.SameBucket {
		return r.addBucketHost(ctx)
	}
	if c.S3 != "" {
		err = c.openBucket(ctx, r, flags, peers)
	} else {
		err = c.reachStores(ctx, r, peers)
	}
	if err != nil {
		return err
	}
	r.controlsCells = node.CellNames(ctx, peers.HTTP, c.Join)
	if r.remains, err = ledger.ReadRemains(ctx, kv); err != nil {
		return err
	}
	if c.S3 == "" {
		r.absent = append(r.absent, c.unnamed(r.remains.Stores)...)
	}
	if err := r.run(ctx); err != nil || c.DryRun {
		return err
	}
	c.awaitRestarts(ctx, r, peers)
	return nil
}

func (r *recovery) addBucketHost(ctx context.Context) error {
	if r.dryRun || r.bucketHost == "" {
		return errors.New("--same-bucket needs --s3, and has no --dry-run")
	}
	err := r.write(ctx, func(ctx context.Context) error {
		hosts, err := ledger.ReadBucketHosts(ctx, r.kv)
		if err != nil || slices.Contains(hosts, r.bucketHost) {
			return err
		}
		return ledger.AddBucketHost(ctx, r.kv, hosts, r.bucketHost)
	})
	if err == nil {
		fmt.Fprintf(r.out, "The nodes may reach the cell's bucket at %s.\n", r.bucketHost)
	}
	return err
}

// awaitRestarts waits until the control nodes and the stores have restarted on the rebuilt
// ledger, so that the operator's next command does not meet them half way.
func (c *Command) awaitRestarts(ctx context.Context, r *recovery, m *mesh.Mesh) {
	addrs := slices.Clone(c.Join)
	for _, s := range r.sources {
		if store, ok := s.(storeSource); ok {
			addrs = append(addrs, store.addr)
		}
	}
	var asking sync.WaitGroup
	for _, addr := range addrs {
		asking.Go(func() {
			_, err := await(ctx, c.Wait, func(ctx context.Context) (ledger.Superblock, error) {
				superblock, err := node.FetchSuperblock(ctx, m.HTTP, addr)
				if superblock.Format = r.rebuilt.Format; err == nil && superblock.Identity != r.rebuilt { // An upgrade may have finished since.
					err = errors.New("see its log")
				}
				return superblock, err
			})
			if err != nil {
				fmt.Fprintf(r.out, "The node at %s has not rejoined yet: %v\n", addr, err)
			}
		})
	}
	asking.Wait()
}

// probeControls finds the hosts at which the control nodes reach the very bucket that is read.
// If each has another, it may be another cell's, whose mixers the recovery would fence off.
func (c *Command) probeControls(ctx context.Context, r *recovery, m *mesh.Mesh, s3 node.SuperblockBucket) error {
	hosts, errs := make([]string, len(c.Join)), make([]error, len(c.Join))
	var asking sync.WaitGroup
	for i, addr := range c.Join {
		asking.Go(func() { hosts[i], errs[i] = node.ProbeHost(ctx, m.HTTP, addr, s3, "recover") })
	}
	asking.Wait()
	for i, addr := range c.Join {
		if errs[i] == nil {
			r.controlsHosts = append(r.controlsHosts, hosts[i])
		} else {
			fmt.Fprintf(r.out, "The control node at %s is not known to have this bucket: %v\n", addr, errs[i])
		}
	}
	missed := slices.ContainsFunc(errs, func(err error) bool { return errors.Is(err, node.ErrProbeMissed) })
	if missed && len(r.controlsHosts) == 0 && !c.Force {
		return errors.New("no control node has this bucket, so nothing was changed; check --s3 and --join, or pass --force for a replica")
	}
	return nil
}

func (c *Command) openBucket(ctx context.Context, r *recovery, flags node.Flags, m *mesh.Mesh) error {
	s3, err := bucket.OpenS3(&node.Node{Flags: flags, Metrics: prometheus.NewRegistry()})
	if err != nil {
		return err
	}
	superblock, err := await(ctx, c.Wait, s3.Superblock)
	r.sources, r.superblocks = []source{s3Source{s3}}, []ledger.Superblock{superblock}
	if err == nil && !c.DryRun {
		err = c.probeControls(ctx, r, m, s3)
	}
	return err
}

// reachStores sorts the stores into those that answer and those that are absent.
func (c *Command) reachStores(ctx context.Context, r *recovery, m *mesh.Mesh) error {
	addrs := slices.Compact(slices.Sorted(slices.Values(c.Store)))
	superblocks, errs := make([]ledger.Superblock, len(addrs)), make([]error, len(addrs))
	var asking sync.WaitGroup
	for i, addr := range addrs {
		asking.Go(func() { superblocks[i], errs[i] = await(ctx, c.Wait, storeSource{m.HTTP, addr}.Superblock) })
	}
	asking.Wait()
	named := map[string]string{} // each store's address, by its name
	for i, addr := range addrs {
		switch name := superblocks[i].Name; {
		case errs[i] != nil:
			fmt.Fprintf(r.out, "The store at %s does not answer: %v\n", addr, errs[i])
			r.absent = append(r.absent, addr)
		case superblocks[i].Role != ledger.Store:
			return fmt.Errorf("--store: the node at %s is a %s node", addr, superblocks[i].Role)
		case superblocks[i].Storage != ledger.OnDisks:
			return fmt.Errorf("--store: the store at %s has its packs on %s; give --s3 as the nodes have it", addr, superblocks[i].Storage)
		case named[name] != "":
			return fmt.Errorf("--store: the stores at %s and %s are both called %s, so nothing was changed; "+
				"name each store once, and restart a second one with a --name of its own", named[name], addr, name)
		default:
			named[name] = addr
			r.sources, r.superblocks = append(r.sources, storeSource{m.HTTP, addr}), append(r.superblocks, superblocks[i])
		}
	}
	if r.leaveOutUnreadable(ctx); len(r.sources) == 0 {
		return cmp.Or(ctx.Err(), errors.New("no store answers; start them, and check --store and --secret-file"))
	}
	return ctx.Err()
}

// leaveOutUnreadable counts as absent each store that answers from memory, but cannot list its packs.
func (r *recovery) leaveOutUnreadable(ctx context.Context) {
	errs := make([]error, len(r.sources))
	var asking sync.WaitGroup
	for i, s := range r.sources {
		asking.Go(func() {
			if _, errs[i] = s.List(ctx, pack.Range{}); errs[i] == nil { // A store that knows its disk to hang fails this at once.
				_, errs[i] = s.Ranges(ctx)
			}
		})
	}
	asking.Wait()
	for i, err := range slices.Backward(errs) {
		if err != nil {
			addr := r.sources[i].(storeSource).addr
			fmt.Fprintf(r.out, "The store at %s cannot read its disk, and counts as absent: %v\n", addr, err)
			r.absent, r.sources, r.superblocks = append(r.absent, addr), slices.Delete(r.sources, i, i+1), slices.Delete(r.superblocks, i, i+1)
		}
	}
}

// unnamed returns the stores of a restored ledger that --store leaves out. A store may have
// a new address, so they count only if the ledger has more stores than were named.
func (c *Command) unnamed(known []ledger.Node) (addrs []string) {
	for _, store := range known {
		if !slices.Contains(c.Store, store.Addr) && len(c.Store)+len(addrs) < len(known) {
			addrs = append(addrs, store.Addr)
		}
	}
	return addrs
}

// await calls ask until it succeeds or the ledger refuses it, or until the time is up.
func await[T any](ctx context.Context, patience time.Duration, ask func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for failures := 0; ; failures++ {
		if v, err := ask(ctx); err == nil || errors.Is(err, ledger.ErrChanged) || !clock.Sleep(ctx, retry.Backoff(failures)) {
			return v, err
		}
	}
}
