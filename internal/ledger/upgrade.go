package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"

	"kiteline.dev/kiteline/internal/format"
)

// A cell is upgraded one node at a time, and its ledger keeps the older format until the last node runs this build.
// The format is part of the identity that every transaction compares. So once it has risen, an older node
// can neither read nor write, whether it was running then or starts later.

// buildsPrefix has a key for each node, with the [format.Version] of its build. Its revision is the [Node.Run] that wrote it.
// It is apart from the node's record, from which an older control node would drop it.
const buildsPrefix = "builds/"

// BuildKey is the node's key under buildsPrefix.
func BuildKey(name string) string { return buildsPrefix + name }

func putBuild(name string) Op { return Put(BuildKey(name), []byte(strconv.Itoa(format.Version))) }

// awaitedPrefix has a key for each node of an older build that may be missing from the list of nodes, and yet come back.
// A disposable node takes itself off that list at every stop, and a recovery leaves only the stores on it.
const awaitedPrefix = "awaited/"

func awaitedKey(name string) string { return awaitedPrefix + name }

// nodesOfALostLedger stands for the names that a recovery cannot know.
const nodesOfALostLedger = "a node from before the recovery"

// ErrMayReturn says that every listed node runs this build, and an older one that is not listed may come back.
var ErrMayReturn = errors.New("may yet come back with an older kiteline")

// StopAwaiting is the transaction after which the upgrade waits only for listed nodes.
func StopAwaiting() Txn { return Txn{Then: []Op{deleteAll(awaitedPrefix)}} }

// FinishUpgrade gives the ledger this binary's format, unless a listed node runs an older build. It then returns that node's name.
// It may be called again, by any number of nodes.
func FinishUpgrade(ctx context.Context, kv KV) (outdated string, _ error) {
	res, err := kv.Do(ctx, Txn{Then: []Op{
		Get(IdentityKey), Get(runKey), GetPrefix(NodesPrefix), GetPrefix(buildsPrefix), Get(MembersKey), GetPrefix(awaitedPrefix),
	}})
	if err != nil {
		return "", fmt.Errorf("read the nodes' builds: %w", err)
	}
	stored, run := res.Ops[0].Entry(), res.Ops[1].Entry()
	identity, err := Decode[Identity](stored)
	if err != nil || identity.Format >= format.Version {
		return "", err
	}
	nodes, awaited := res.Ops[2].Entries, res.Ops[5].Entries
	older, err := outdatedNodes(nodes, res.Ops[3].Entries, res.Ops[4].Entry())
	if err != nil {
		return "", err
	}
	if len(older) > 0 {
		return older[0].Name, awaitDisposable(ctx, kv, older, awaited)
	}
	for _, e := range awaited {
		if name := strings.TrimPrefix(e.Key, awaitedPrefix); !hasKey(nodes, NodeKey(name)) {
			return "", fmt.Errorf("%s %w", name, ErrMayReturn)
		}
	}
	identity.Format = format.Version
	res, err = kv.Do(ctx, Txn{
		If:   []Compare{Unchanged(IdentityKey, stored.Rev), Unchanged(runKey, run.Rev)},
		Then: []Op{PutIdentity(identity), deleteAll(awaitedPrefix)},
	})
	switch {
	case err != nil:
		return "", fmt.Errorf("raise the ledger's format: %w", err)
	case !res.OK:
		return "", errors.New("the cell's upgrade is being finished; ask again")
	}
	slog.Info("the upgrade is finished: every node runs this build, and older ones are refused from now on", "format", format.Version)
	return "", nil
}

// outdatedNodes returns the nodes that may run an older build. After a recovery, so may each store and member that has yet to register.
func outdatedNodes(nodes, builds []Entry, memberList Entry) (older []Node, _ error) {
	members, err := Decode[Members](memberList)
	if err != nil {
		return nil, err
	}
	unregistered := members.Addrs
	upgradedRuns := map[string]uint64{}
	for _, e := range builds {
		if version, _ := strconv.Atoi(string(e.Value)); version >= format.Version {
			upgradedRuns[e.Key] = uint64(e.Rev)
		}
	}
	for _, e := range nodes {
		n, err := DecodeNode(e)
		if err != nil {
			return nil, err
		}
		if n.Run == 0 || n.Run > upgradedRuns[BuildKey(n.Name)] {
			older = append(older, n)
		}
		unregistered = slices.DeleteFunc(unregistered, func(addr string) bool { return addr == n.Addr })
	}
	for _, addr := range unregistered {
		older = append(older, Node{Name: addr})
	}
	return older, nil
}

// awaitDisposable notes those of the older nodes that will take themselves off the list.
func awaitDisposable(ctx context.Context, kv KV, older []Node, awaited []Entry) error {
	for _, n := range older {
		if !n.Disposable || hasKey(awaited, awaitedKey(n.Name)) {
			continue
		}
		note := Txn{If: []Compare{Unchanged(NodeKey(n.Name), n.Rev)}, Then: []Op{Put(awaitedKey(n.Name), nil)}}
		if _, err := kv.Do(ctx, note); err != nil {
			return fmt.Errorf("note that %s has an older build: %w", n.Name, err)
		}
	}
	return nil
}

// markSpooledMixers sets [Node.Spooled] on the mixers of a ledger whose format is about to rise from 4 or 5.
// A mixer's next run registers only once it has committed its spool, and its record then has no such mark.
func markSpooledMixers(ctx context.Context, kv KV, found inspection) error {
	if found.identity.Format != 4 && found.identity.Format != 5 {
		return nil
	}
	mixers, err := Nodes(ctx, kv, Mixer)
	for _, n := range mixers {
		if n.Spooled = true; err == nil {
			unchanged := append(slices.Clip(found.unchanged), Unchanged(NodeKey(n.Name), n.Rev))
			_, err = kv.Do(ctx, Txn{If: unchanged, Then: []Op{PutJSON(NodeKey(n.Name), n)}})
		}
	}
	if err != nil {
		return fmt.Errorf("note which mixers may have a backlog from before the upgrade: %w", err)
	}
	return nil
}

func hasKey(entries []Entry, key string) bool {
	return slices.ContainsFunc(entries, func(e Entry) bool { return e.Key == key })
}

// followUpgrade binds the fence to a ledger's identity, if that is what [FinishUpgrade] makes of the one in an
// earlier superblock of the node.
// All that the node has read stays valid, so it does not restart.
func (f *fence) followUpgrade(earlier Superblock, found Identity) bool {
	upgraded := earlier.Identity
	risen := earlier.Format < found.Format && found.Format == format.Version
	if upgraded.Format = found.Format; found != upgraded || !risen {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.superblock.Identity, f.identity = found, new(ValueIs(IdentityKey, Equal, PutIdentity(found).Value))
	return true
}
