package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// exercise loads the cell, torments it, and reads everything back after a full restart.
func (c *cell) exercise(ctx context.Context) error {
	actors, observers, eraser := newCrew(ctx), newCrew(ctx), newCrew(ctx)
	defer eraser.cancel()
	defer actors.cancel()
	defer observers.stop()
	briefs := &season{cell: c, visitors: newCrew(ctx), erasers: eraser}
	defer briefs.visitors.cancel()
	briefs.rush()
	if err := briefs.awaitCatalog(ctx); err != nil {
		return err
	}
	rooms, err := c.populate(actors, observers)
	if err != nil {
		return err
	}
	doomed, trace, err := c.rehearse(observers, rooms[0])
	if err != nil {
		return err
	}
	c.flood()
	c.snapshot(slices.Concat(c.role("control"), c.role("store"))...)
	sleep(ctx, 3*time.Second)
	eraser.Go(func() { doomed.erase(eraser.ctx, doomed.log.Changes[len(doomed.log.Changes)-1].Return) })
	observers.Go(func() { c.measureLag(observers.ctx) })
	c.rec.From = now()
	actors.Go(func() { briefs.press(actors.ctx) })
	sleep(ctx, 2*time.Second)
	err = c.torment(ctx, rand.New(rand.NewPCG(*seed, 0)), max(1, int(*duration/roundLength)))
	sleep(ctx, 3*time.Second)
	if c.rec.To = now(); err != nil {
		return err
	}
	actors.stop()
	for _, r := range rooms {
		r.change(host, "end", 0)
	}
	sleep(ctx, 3*time.Second)
	observers.stop()
	briefs.visitors.stop()
	c.readEarlyTracks(rooms)

	c.stop()
	for _, n := range c.nodes {
		if err := c.start(n); err != nil {
			return err
		}
	}
	time.AfterFunc(35*time.Second, eraser.cancel)
	var readers errgroup.Group
	readers.SetLimit(8)
	for _, r := range rooms {
		readers.Go(r.readBack)
	}
	err = readers.Wait()
	eraser.Wait()
	briefs.readBack()
	doomed.tryTracks(true, map[string]string{})
	c.claim("stays_deleted", "a deleted recording stays deleted", 0, doomed.served())
	c.claim("erased", "a deleted recording leaves every disk, old ones too", true, eventually(func() bool { return c.storesWith(trace) == 0 }))
	return err
}

// populate opens the rooms, and sets their clients going.
func (c *cell) populate(actors, observers *crew) (rooms []*room, err error) {
	for i, profile := range slices.Concat(slices.Repeat([]string{"standard"}, *stages), slices.Repeat([]string{"thin"}, *races)) {
		r, err := c.openRoom(profile)
		if err != nil {
			return nil, err
		}
		rooms, c.rec.Rooms = append(rooms, r), append(c.rec.Rooms, r.log)
		act := r.race
		if i < *stages {
			act = r.direct
		}
		actors.Go(func() { act(actors.ctx, rand.New(rand.NewPCG(*seed, uint64(i+1)))) })
		observers.attend(r)
	}
	return rooms, nil
}

// rehearse runs a short show, tries the credentials in its room, and ends it. It returns the room, whose recording is
// to be deleted, and a trace of that.
func (c *cell) rehearse(observers *crew, other *room) (*room, []byte, error) {
	r, err := c.openRoom("standard")
	if err != nil {
		return nil, nil, err
	}
	cast := newCrew(observers.ctx)
	cast.Go(func() { r.follow(cast.ctx, &r.log.Told[0]) })
	cast.Go(func() { r.direct(cast.ctx, rand.New(rand.NewPCG(*seed, 0))) })
	trace, err := r.trace()
	cast.stop()
	r.trespass(other)
	r.change(host, "end", 0)
	return r, trace, err
}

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
	err := group.Wait()
	if !c.well() {
		err = errors.Join(err, errors.New("the cell has not come back"))
	}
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
	err := c.spoil(do, n)
	if do == "rot" {
		err = rot(filepath.Join(c.disk(n), "ledger"), 1)
	}
	time.Sleep(faultLength)
	return errors.Join(err, c.start(n))
}

func (c *cell) drain(n *node) error {
	n.doomed.Store(true)
	c.askToDrain(n)
	if !c.exits(n, patience) {
		return fmt.Errorf("%s was drained, and still runs after %v", n.name, patience)
	}
	return c.start(n)
}
