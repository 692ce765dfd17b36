package archivedir

import (
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kiteline.dev/kiteline/internal/clock"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/space"
	"kiteline.dev/kiteline/internal/trunk"
)

const (
	show  room.ID = "a.show"
	never         = clock.Time(math.MaxInt64)
)

func second(n int) clock.Time { return clock.Time(1_800_000_000e9).Add(time.Duration(n) * time.Second) }

// open is Open on a disk with space, however full the real one is.
func open(path string, now clock.Time) *Dir {
	d := Open(path, now)
	d.Space = func(string) (free, size space.Amount, _ error) {
		return space.Amount{Bytes: 1 << 40, Inodes: space.Unlimited}, size, nil
	}
	return d
}

// add saves one packet for each of some seconds.
func add(d *Dir, seconds ...int) {
	for _, n := range seconds {
		p := trunk.Packet{Seq: int64(n), Payload: []byte("speech")}
		p.Capture = second(n)
		d.Append(show, trunk.Message{Kind: trunk.Packets, Run: trunk.Run{Records: p.Append(nil)}}.Append(nil))
		d.Work()
	}
}

func expectRead(t *testing.T, r *Replay, since, until clock.Time, want ...int) {
	t.Helper()
	var got []int
	for r.Lacks(never, since, until, true) {
		r.dir.Work()
		runs, _ := r.Take()
		for _, run := range runs {
			for p := range run.Packets() {
				got = append(got, int(p.Seq))
			}
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("read the seconds %v, want %v", got, want)
	}
}

func TestAReplayReadsEachRunOnceAndNoSoonerThanAsked(t *testing.T) {
	d := open(t.TempDir(), second(0))
	add(d, 1, 2, 4, 3, 20)
	r := d.Replay(show)
	expectRead(t, r, second(2), second(3), 2, 3)
	add(d, 21, 2)
	expectRead(t, r, second(2), second(20), 4, 20, 2)
	add(d, 22)
	expectRead(t, r, second(2), never, 21, 22)
}

func TestDamageCostsOnlyItsOwnRuns(t *testing.T) {
	dir := t.TempDir()
	add(open(dir, second(0)), 1, 2, 3, 4)
	paths, _ := filepath.Glob(filepath.Join(dir, "*"))
	data, _ := os.ReadFile(paths[0])
	data[len(data)/2-checksumSize-1] ^= 1
	if err := os.WriteFile(paths[0], data[:len(data)-1], 0o600); err != nil {
		t.Fatal(err)
	}
	d := open(dir, second(5))
	add(d, 5)
	expectRead(t, d.Replay(show), 0, never, 1, 3, 5)
}

func TestAWriteThatFailsIsTriedAgain(t *testing.T) {
	dir := filepath.Join(t.TempDir(), Folder)
	if err := os.WriteFile(dir, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	d := open(dir, second(0))
	if add(d, 1, 2); !d.Empty() {
		t.Error("a drain would wait for a disk that takes nothing")
	}
	_ = os.Remove(dir)
	add(d, 3)
	expectRead(t, d.Replay(show), 0, never, 1, 2, 3)
}

func TestWhatIsErasedLeavesTheDisk(t *testing.T) {
	dir := t.TempDir()
	d := open(dir, second(0))
	add(d, 1, 2, 20, 21)
	d.Erase(show, second(21))
	d.Work()
	expectRead(t, open(dir, second(30)).Replay(show), 0, never, 20, 21)
	d.Erase(show, never)
	d.Work()
	if left, _ := os.ReadDir(dir); len(left) > 0 || !d.Empty() || d.taken.Bytes != 0 {
		t.Errorf("%d files are left, of %d bytes", len(left), d.taken.Bytes)
	}
}

func TestWhatAClockThatWasAheadHasTimedIsNotReplayed(t *testing.T) {
	dir := t.TempDir()
	add(open(dir, second(0)), 1, 3600)
	expectRead(t, open(dir, second(10)).Replay(show), 0, never, 1)
}

func TestADiskThatWasFullFromTheStartIsReportedOnceItIsNeeded(t *testing.T) {
	var log strings.Builder
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	d := Open(t.TempDir(), second(0))
	d.Space = func(string) (free, size space.Amount, _ error) { return leaveFree.Times(0.5), leaveFree, nil }
	for _, needed := range []bool{false, true} {
		if d.Work(); strings.Contains(log.String(), "nearly full") != needed {
			t.Errorf("the disk is needed: %v; the log has %q", needed, log.String())
		}
		d.Takes()
	}
}
