// Audit tries to catch a real cell breaking a promise. It knows the cell from its documents alone, and shares no
// code with it or with the lab. Its own clients write a record while faults hit every role, and then the record is
// checked. README.md lists the promises, and what is checked of each.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	seed     = flag.Uint64("seed", 1, "fixes the faults and the seat changes")
	duration = flag.Duration("duration", 3*roundLength, "about how long faults go on, in rounds of 45s")
	stages   = flag.Int("stages", 6, "standard rooms, each with three speakers")
	races    = flag.Int("races", 24, "thin rooms, each with a dozen guests who race for the seats")
	program  = flag.String("kiteline", "bin/kiteline", "the binary to audit")
	port     = flag.Int("port", 12000, "the first of the cell's 1,500 ports")
	recheck  = flag.String("check", "", "only check this record.json of an earlier run")
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	run := audit
	if *recheck != "" {
		run = checkFile
	}
	if err := run(); err != nil {
		log.Fatal("FAILED: ", err)
	}
	log.Print("PASSED")
}

func checkFile() error {
	content, err := os.ReadFile(*recheck)
	if err != nil {
		return err
	}
	var rec record
	if err := json.Unmarshal(content, &rec); err != nil {
		return err
	}
	return report(&rec)
}

// isolate starts the audit anew in a network namespace of its own, and reports whether it is in one.
func isolate() (bool, error) {
	const mark = "KITELINE_AUDIT_ISOLATED"
	if os.Getenv(mark) != "" {
		return true, exec.Command("ip", "link", "set", "lo", "up").Run()
	}
	unshare, err := exec.LookPath("unshare")
	if err != nil || exec.Command(unshare, "-n", "nft", "list", "ruleset").Run() != nil {
		log.Print("Cuts need Linux, root and nft. Pauses take their place.")
		return false, nil
	}
	return false, syscall.Exec(unshare, append([]string{unshare, "-n"}, os.Args...), append(os.Environ(), mark+"=1"))
}

// audit runs a cell and checks its record. Only a failed run leaves its logs and its record behind.
func audit() error {
	isolated, err := isolate()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "kiteline-audit-")
	if err != nil {
		return err
	}
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer cancel()
	// The cap leaves about ten rooms for the flood, and is twice a node's: one of three is in reserve.
	c := &cell{binary: *program, dir: dir, isolated: isolated, rec: &record{RoomCap: (*stages + *races + 10) &^ 1}}
	log.Printf("seed %d, in %s", *seed, dir)
	if err = c.boot(*port); err == nil {
		err = c.exercise(ctx)
	}
	c.stop()
	recording.Lock() // For good: stragglers must not write while the checks read.
	if err = errors.Join(err, report(c.rec)); err == nil {
		return os.RemoveAll(dir)
	}
	for _, n := range c.nodes {
		err = errors.Join(err, os.RemoveAll(c.disk(n)), os.RemoveAll(c.disk(n)+".old"))
	}
	content, failed := json.Marshal(c.rec)
	return errors.Join(fmt.Errorf("%w\nThe record and the logs are in %s", err, dir), failed,
		os.WriteFile(filepath.Join(dir, "record.json"), content, 0o600))
}

// A crew is clients that are stopped together.
type crew struct {
	sync.WaitGroup
	ctx    context.Context
	cancel func()
}

func newCrew(ctx context.Context) *crew {
	c := &crew{}
	c.ctx, c.cancel = context.WithCancel(ctx)
	return c
}

func (c *crew) stop() {
	c.cancel()
	c.Wait()
}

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
	if err := c.backUp(); err != nil {
		return fmt.Errorf("copying the disks: %w", err)
	}
	sleep(ctx, 3*time.Second)
	eraser.Go(func() { doomed.erase(eraser.ctx, doomed.log.Changes[len(doomed.log.Changes)-1].Return) })
	observers.Go(func() {
		for due := now() + packetLength; sleep(observers.ctx, packetLength); due = now() + packetLength {
			note(&c.rec.Lag, now()-due)
		}
	})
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
	c.claim("a deleted recording stays deleted", 0, doomed.served())
	c.claim("a deleted recording leaves every disk, old ones too", true, eventually(func() bool { return c.storesWith(trace) == 0 }))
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
		observers.Go(func() { r.dropIn(observers.ctx) })
		for j := range 2 {
			observers.Go(func() { r.follow(observers.ctx, &r.log.Told[j]) })
			observers.Go(func() { r.watch(observers.ctx, &r.log.Watched[j]) })
		}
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
