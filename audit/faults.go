package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	faultLength = 3 * time.Second // well past every failure detector in the documents
	faultPace   = 6 * time.Second
	roundLength = 45 * time.Second // five faults, and an outage with its grace
)

type strike struct {
	do   string
	node *node
}

func all(do string, nodes ...*node) (strikes []strike) {
	for _, n := range nodes {
		strikes = append(strikes, strike{do, n})
	}
	return strikes
}

// torment runs rounds of faults. Each kind is dealt from a shuffled deck, so three rounds hold every kind of damage
// and of outage. A round hurts the disk of one store and one control node only, as the promises require.
func (c *cell) torment(ctx context.Context, rng *rand.Rand, rounds int) error {
	decks := map[string][]string{}
	deal := func(deck string, cards ...string) string {
		if len(decks[deck]) == 0 {
			rng.Shuffle(len(cards), func(i, j int) { cards[i], cards[j] = cards[j], cards[i] })
			decks[deck] = cards
		}
		card := decks[deck][0]
		decks[deck] = decks[deck][1:]
		return card
	}
	pick := func(role string) *node { return c.role(role)[rng.IntN(3)] }
	upset := func(n *node) strike { return strike{deal(n.role, "kill", "pause", "cut", "drain"), n} }
	damage := func(n *node) strike { return strike{deal(n.role+" disk", "wipe", "rewind", "rot"), n} }
	for range rounds {
		store, leader, spared := pick("store"), c.leader(), rng.IntN(3)
		for _, strikes := range [][]strike{
			{upset(leader)},
			{upset(pick("relay"))},
			{upset(pick("mixer")), upset(store)},
			{upset(pick("edge")), damage(store)},
			{upset(pick("relay")), upset(pick("mixer")), damage(leader)},
		} {
			if err := c.inflict(ctx, false, strikes); err != nil {
				return err
			}
		}
		outages := map[string][]strike{
			"majority": all(deal("majority", "kill", "pause", "cut"), slices.Delete(c.role("control"), spared, spared+1)...),
			"back end": all("kill", slices.Concat(c.role("control"), c.role("mixer"), c.role("store"))...),
			"all":      all("kill", c.nodes...),
		}
		if err := c.inflict(ctx, true, outages[deal("outage", "majority", "back end", "all")]); err != nil {
			return err
		}
	}
	return nil
}

// inflict strikes all at once, undoes it, and waits until the cell should be well again.
func (c *cell) inflict(ctx context.Context, outage bool, strikes []strike) error {
	f := fault{Outage: outage}
	if slices.ContainsFunc(strikes, func(s strike) bool { return s.node.role == "control" }) {
		f.Leader = c.leader().name
	}
	f.From = now()
	var group errgroup.Group
	for _, s := range strikes {
		if s.do == "cut" && !c.isolated {
			s.do = "pause"
		}
		f.Blows = append(f.Blows, blow{s.do, s.node.role, s.node.name})
		group.Go(func() error { return c.strike(s.do, s.node) })
	}
	err := errors.Join(group.Wait(), c.awaitReady(c.nodes...))
	f.To = now()
	note(&c.rec.Faults, f)
	log.Printf("%s to %s: %v", clock(f.From), clock(f.To), f.Blows)
	rest := max(f.From+faultPace-now(), time.Second)
	if outage {
		rest = outageGrace + time.Second
	}
	sleep(ctx, rest)
	return errors.Join(err, ctx.Err())
}

func (c *cell) strike(do string, n *node) error {
	switch {
	case do == "pause":
		err := n.process.Signal(syscall.SIGSTOP)
		time.Sleep(faultLength)
		return errors.Join(err, n.process.Signal(syscall.SIGCONT))
	case do == "cut":
		return cut(n)
	case do == "drain":
		return c.drain(n)
	case do == "rot" && n.role == "store":
		return rot(c.disk(n), 10)
	}
	n.kill()
	var err error
	switch do {
	case "wipe":
		err = os.RemoveAll(c.disk(n))
	case "rewind":
		err = errors.Join(os.RemoveAll(c.disk(n)), copyDisk(c.disk(n)+".old", c.disk(n)))
	case "rot":
		err = rot(filepath.Join(c.disk(n), "ledger"), 1)
	}
	time.Sleep(faultLength)
	return errors.Join(err, c.start(n))
}

func (c *cell) drain(n *node) error {
	n.doomed.Store(true)
	c.insist(request{method: "POST", path: "/nodes/" + n.name + "/drain", token: c.admin})
	select {
	case <-n.exited:
		return c.start(n)
	case <-time.After(patience):
		return fmt.Errorf("%s was drained, and still runs after %v", n.name, patience)
	}
}

// backUp copies each disk for a later rewind, as a power cut would leave it.
func (c *cell) backUp() (err error) {
	for _, n := range slices.Concat(c.role("control"), c.role("store")) {
		err = errors.Join(err, n.process.Signal(syscall.SIGSTOP), copyDisk(c.disk(n), c.disk(n)+".old"),
			n.process.Signal(syscall.SIGCONT))
	}
	return err
}

func copyDisk(from, to string) error { return exec.Command("cp", "-a", from, to).Run() }

// rot flips a byte in every 4 KiB of the first MiB of one file in every few.
func rot(dir string, every int) error {
	for i, path := range files(dir) {
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		for at, b := int64(i%4096), []byte{0}; i%every == 0 && at < 1<<20; at += 4096 {
			if _, end := f.ReadAt(b, at); end != nil {
				break
			}
			_, err = f.WriteAt([]byte{^b[0]}, at)
		}
		if err := errors.Join(err, f.Close()); err != nil {
			return err
		}
	}
	return nil
}

// files lists a running node's files, which may come and go meanwhile.
func files(dir string) (paths []string) {
	_ = filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// mark has the firewall mark the connections that a node opens, which it knows by the node's group. A client's have 0.
func mark(n *node) error {
	return nft(fmt.Sprintf(`add table ip marks
add chain ip marks out { type filter hook output priority 0; }
add rule ip marks out meta skgid %[1]d ct state new ct direction original ct mark set %[1]d`, n.port))
}

// cut parts a node from the other nodes, while clients still reach it: the case in which it could answer from the past.
func cut(n *node) error {
	err := nft(fmt.Sprintf(`add table ip cut%[1]d
add chain ip cut%[1]d out { type filter hook output priority 1; }
add rule ip cut%[1]d out meta l4proto { tcp, udp } ct mark %[1]d ct original proto-dst != %[1]d-%[2]d drop
add rule ip cut%[1]d out meta l4proto { tcp, udp } ct mark != { 0, %[1]d } ct original proto-dst %[1]d-%[2]d drop`,
		n.port, n.port+99))
	time.Sleep(faultLength)
	return errors.Join(err, nft(fmt.Sprint("delete table ip cut", n.port)))
}

func nft(script string) error {
	cmd := exec.Command("nft", "-f", "-")
	cmd.Stdin = strings.NewReader(script + "\n")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("nft: %w: %s", err, out)
	}
	return nil
}
