package node

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/sys/fetch"
	"kiteline.dev/kiteline/internal/wire/mesh"
)

// These tell a recovery whose packs it has found. A bucket answers whoever has its credentials, so it needs a seal to show its secret.

// cellNameRoute is where a control node gives its --cell, even while it refuses the ledger.
const cellNameRoute = "/stamp/cell-name"

// sealed returns a superblock with the seal of a secret, which reveals nothing of that secret.
func sealed(secret mesh.Secret, superblock ledger.Superblock) ledger.Superblock {
	superblock.Seal = fmt.Sprintf("%.16x", secret.Key("seal of cell "+superblock.Cell))
	return superblock
}

// sharedSuperblock returns the node's superblock as the bucket shares it: sealed, and with a store that a recovery can ask.
func (n *Node) sharedSuperblock() ledger.Superblock {
	superblock := n.Ledger.Superblock()
	if stores := reachable(n.Mirror.Nodes(ledger.Store)); len(stores) > 0 {
		superblock.Peer = ledger.StorePeer{Name: stores[0].Name, Addr: stores[0].Addr}
	}
	return sealed(n.Secret, superblock)
}

// SealFits reports whether a superblock may have been written with a secret, or with either of the two of a rotation.
// One without a seal, as from format 9, fits any.
func SealFits(secret mesh.Secret, superblock ledger.Superblock) bool {
	fits := func(line mesh.Secret) bool { return sealed(line, superblock) == superblock }
	return superblock.Seal == "" || slices.ContainsFunc(secret.All(), fits)
}

func (n *Node) serveCellName(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, n.CellName) }

// CellNames returns the --cell of those control nodes that answer and were given one.
func CellNames(ctx context.Context, mesh *http.Client, addrs []string) []string {
	ctx, cancel := context.WithTimeout(ctx, StoreTimeout)
	defer cancel()
	names := make([]string, len(addrs))
	var asking sync.WaitGroup
	for i, addr := range addrs {
		asking.Go(func() {
			if name, err := fetch.Get(ctx, mesh, "https://"+addr+cellNameRoute); err == nil {
				names[i] = string(name)
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}
