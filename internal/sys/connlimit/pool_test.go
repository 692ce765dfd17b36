package connlimit

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func source(n int) Source {
	return Source{Network: netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)})}
}

// A pool of 1,000 holds 900 honest clients, which make progress twice a second.
// An attacker then opens 2,000 connections a second for ten seconds.
func TestAFloodEvictsOnlyItself(t *testing.T) {
	same, distinct := func(int) Source { return source(0) }, func(i int) Source { return source(1 + i) }
	for name, c := range map[string]struct {
		honest, attacker           func(int) Source
		honestTrust, attackerTrust Trust
	}{
		"silent connections from the viewers' own address": {same, same, Anonymous, Unproven},
		"silent connections from many addresses":           {distinct, func(i int) Source { return source(2000 + i) }, Anonymous, Unproven},
		"one request each, from the speakers' own address": {same, same, Authenticated, Anonymous},
	} {
		synctest.Test(t, func(t *testing.T) {
			pool, lost := NewPool(1000), 0
			var honest []*Slot
			for i := range 900 {
				honest = append(honest, pool.Admit(c.honest(i), func() { lost++ }))
				honest[i].Progress(c.honestTrust)
			}
			for i := range 20_000 {
				time.Sleep(500 * time.Microsecond)
				honest[i%len(honest)].Progress(c.honestTrust)
				pool.Admit(c.attacker(i), func() {}).Progress(c.attackerTrust)
			}
			if lost > 0 || pool.Len() != 1000 || pool.Evicted() != 19_900 {
				t.Errorf("%s: %d honest clients were evicted, of %d in all; %d slots are in use", name, lost, pool.Evicted(), pool.Len())
			}
		})
	}
}

func TestOfClientsThatBehaveAlikeTheGreediestSourceLoses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(100)
		for i := range 20 {
			pool.Admit(source(1+i), func() { t.Error("a source with one connection lost it") })
		}
		for range 80 {
			pool.Admit(source(0), func() {})
		}
		time.Sleep(time.Second)
		for i := range 70 {
			pool.Admit(source(100+i), func() {})
		}
	})
}

func TestAReleasedSlotIsNeverEvicted(t *testing.T) {
	pool := NewPool(2)
	pool.Admit(source(0), func() { t.Error("an authenticated peer was evicted") }).Release()
	for range 10 {
		pool.Admit(source(0), func() {})
	}
}

func TestFilesAreKeptInReserve(t *testing.T) {
	for files, want := range map[int]int{256: 128, 1024: 768, 20_000: 18_000, 400_000: maxConns} {
		if got := sizeFor(files); got != want {
			t.Errorf("with %d files, strangers may hold %d, want %d", files, got, want)
		}
	}
}

func TestAnIPv6ClientCannotPoseAsMany(t *testing.T) {
	if Network(netip.MustParseAddr("2001:db8::1")) != Network(netip.MustParseAddr("2001:db8::2:1")) {
		t.Error("two addresses of one /64 count as two sources")
	}
}
