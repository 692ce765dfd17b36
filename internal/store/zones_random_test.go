package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/ledger"
	"kiteline.dev/kiteline/internal/recording/feed"
)

// Stores fall silent, fill up and return at random, while packs are written and the stores copy and shed them.
func TestNoHistoryOfFaultsLeavesAnAcknowledgedPackInOneZone(t *testing.T) {
	for seed, zones := range []string{"aabb", "aaabb", "aaaabc", "aabbcc", "aabcd", "aaabbbc"} {
		t.Run(zones, func(t *testing.T) {
			t.Parallel()
			c, draw := newZonedCell(t, zones), rand.New(rand.NewPCG(uint64(seed), 0))
			var acknowledged []feed.PackID
			check := func(history string) {
				for _, id := range acknowledged {
					if in := c.zonesOf(id); len(in) < 2 {
						t.Fatalf("after%s, pack %s is only in %v", history, id, in)
					}
				}
			}
			for history, round := "", 0; round < 6; round++ {
				var struck []int
				mend := func() {
					for _, i := range struck {
						c.start(i, c.stores[i].dir, Config{})
					}
				}
				for range 1 + draw.IntN(len(zones)/2) {
					i, how := draw.IntN(len(zones)), []string{"silent", "down", "full"}[draw.IntN(3)]
					if history, struck = fmt.Sprint(history, " ", how, " ", i), append(struck, i); how == "full" {
						c.start(i, c.stores[i].dir, Config{KeepFree: 100})
					} else if c.silence(i); how == "down" {
						c.markDown(i)
					}
				}
				for failed, packs := false, 0; packs < 5 && !failed; packs++ {
					ctx, cancel := context.WithTimeout(t.Context(), time.Second)
					p := c.nextPack()
					failed = c.client.Write(ctx, p) != nil
					if cancel(); failed { // A writer goes on until the stores are back.
						mend()
						c.must(c.client.Write(t.Context(), p))
					}
					acknowledged = append(acknowledged, p.ID)
					check(history)
					_, err := ledger.Commit(t.Context(), c.kv, p.ID, nil)
					c.must(err)
				}
				mend()
				for range graceRounds + 2 {
					for _, i := range draw.Perm(len(zones)) {
						c.must(c.stores[i].settler.settle(t.Context()))
						_ = c.stores[i].auditor.audit(t.Context())
						check(history + ", and an audit")
					}
				}
			}
		})
	}
}
