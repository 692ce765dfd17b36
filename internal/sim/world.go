package sim

import (
	"container/heap"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/sys/clock"
)

// startTime is when every simulation starts: some day in 2027.
const startTime = clock.Time(1_800_000_000 * time.Second)

// A world is virtual time and chance. It runs one event at a time, in order of
// time and then of scheduling, so a seed decides everything.
type world struct {
	*rand.Rand
	now       clock.Time
	events    eventQueue
	scheduled uint64
	processes []*process
	// workTakesTime says that servers have a finite speed. Otherwise all work is free.
	workTakesTime bool
}

func newWorld(seed uint64) *world {
	return &world{Rand: rand.New(rand.NewPCG(seed, 0)), now: startTime}
}

type event struct {
	at    clock.Time
	order uint64
	owner *process // It is nil for what the world itself does.
	do    func()
}

type eventQueue []event

func (a eventQueue) Len() int      { return len(a) }
func (a eventQueue) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a eventQueue) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].order < a[j].order
}
func (a *eventQueue) Push(e any) { *a = append(*a, e.(event)) }
func (a *eventQueue) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

func (w *world) schedule(owner *process, d time.Duration, do func()) {
	w.scheduled++
	heap.Push(&w.events, event{w.now.Add(max(0, d)), w.scheduled, owner, do})
}

// after runs do when d has passed, whatever becomes of any process.
func (w *world) after(d time.Duration, do func()) { w.schedule(nil, d, do) }

// runFor lets d pass.
func (w *world) runFor(d time.Duration) {
	end := w.now.Add(d)
	for len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		switch p := e.owner; {
		case p != nil && p.dead:
		case p != nil && p.paused:
			p.deferred = append(p.deferred, e.do)
		default:
			e.do()
		}
	}
	w.now = end
}

// end stops every process, and with them their coroutines.
func (w *world) end() {
	for _, p := range w.processes {
		p.kill()
	}
}

func (w *world) chance(p float64) bool { return w.Float64() < p }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.Int64N(int64(most-least)+1))
}

func pick[T any](w *world, from []T) T { return from[w.IntN(len(from))] }

// A process is one incarnation of a node. Its events wait while it is paused, and are
// dropped once it is dead.
type process struct {
	world        *world
	host         *host
	dead, paused bool
	deferred     []func()
	tasks        []*task
	cpu          server
	// wrote is its last write to the ledger, and told the last change that its watch was sent.
	wrote, told mark
}

func (w *world) newProcess(h *host) *process {
	h.process = &process{world: w, host: h}
	h.process.cpu.owner = h.process
	w.processes = append(w.processes, h.process)
	return h.process
}

// clock returns the room clock as this process reads it.
func (p *process) clock() clock.Time { return p.world.now.Add(p.host.clockError) }

func (p *process) after(d time.Duration, do func()) { p.world.schedule(p, d, do) }

// every runs do at once, and then at about this interval.
func (p *process) every(interval time.Duration, do func()) {
	var tick func()
	tick = func() {
		do()
		p.after(p.world.between(interval*9/10, interval*11/10), tick)
	}
	p.after(0, tick)
}

func (p *process) resume() {
	for _, do := range p.deferred {
		p.after(0, do)
	}
	p.paused, p.deferred = false, nil
}

func (p *process) kill() {
	p.dead = true
	for _, t := range p.tasks {
		t.stop()
	}
	p.tasks = nil
}

// A task is a coroutine of a process. It lets code that blocks on the ledger or
// on a bucket run unchanged in virtual time.
type task struct {
	*process
	next  func() (struct{}, bool)
	stop  func()
	yield func(struct{}) bool
	done  bool
	// decides says that it runs a batcher.
	decides bool
}

// killed is the panic that unwinds a task whose process has died.
type killed struct{}

func (p *process) spawn(run func(*task)) {
	t := &task{process: p}
	t.next, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if r := recover(); r != nil && r != (killed{}) {
				panic(r)
			}
			t.done = true
		}()
		t.yield = yield
		run(t)
	})
	p.tasks = append(slices.DeleteFunc(p.tasks, func(t *task) bool { return t.done }), t)
	p.after(0, func() { t.next() })
}

// await blocks until start's callback is called, from an event of t's process,
// or until the timeout. It reports which came first.
func (t *task) await(timeout time.Duration, start func(done func())) bool {
	return t.awaitWhile(timeout, func() bool { return false }, start)
}

// awaitWhile is await with a timeout that starts again each time that it ends with hopeful true.
func (t *task) awaitWhile(timeout time.Duration, hopeful func() bool, start func(done func())) (inTime bool) {
	waiting := true
	wake := func(ok bool) {
		if waiting {
			waiting, inTime = false, ok
			t.next()
		}
	}
	var expire func()
	expire = func() {
		if waiting && hopeful() {
			t.after(timeout, expire)
		} else {
			wake(false)
		}
	}
	t.after(timeout, expire)
	start(func() { wake(true) })
	if !t.yield(struct{}{}) {
		panic(killed{})
	}
	return inTime
}

func (t *task) sleep(d time.Duration) { t.await(d, func(func()) {}) }
