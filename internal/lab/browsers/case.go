package browsers

import (
	"fmt"
	"time"

	"kiteline.dev/kiteline/internal/lab/link"
	"kiteline.dev/kiteline/internal/lab/scenario"
)

// A Case is one conversation to measure.
type Case struct {
	Name     string
	Speakers int
	// Listeners is how many of the speakers, from the first on, receive the others and are reported on. The rest
	// only send, which lets a large room fit a small machine.
	Listeners int
	Camera    Camera
	// Up and Down are the directions of every speaker's link, with one exception: if a phase caps the first speaker's
	// downlink, that speaker's link has no loss and no jitter.
	Up, Down scenario.Link
	// Ocean, if set, is the one-way delay between two regions, and every second speaker is in the one that is far from the cell.
	// The process must then be alone in a new network namespace.
	Ocean time.Duration
	// Warmup is not measured. It lets the senders' bandwidth estimates reach their full bitrate.
	Warmup time.Duration
	Phases []Phase
}

// A Phase is a stretch of time that is reported on its own.
type Phase struct {
	Name string
	For  time.Duration
	Kbps float64 // caps the first speaker's downlink, behind a queue of 200 ms; zero is no cap
}

// A Camera is the size and the frame rate of a speaker's video.
type Camera struct{ Width, Height, FPS int }

func (c Camera) String() string { return fmt.Sprintf("%dx%d@%d", c.Width, c.Height, c.FPS) }

// UnmarshalText reads the form 1280x720@30.
func (c *Camera) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "%dx%d@%d", &c.Width, &c.Height, &c.FPS)
	badSize := c.Width < 160 || c.Height < 90 || c.Width%2 != 0 || c.Height%2 != 0
	if err != nil || badSize || c.FPS < 1 || c.FPS > 30 {
		return fmt.Errorf("%q is not a camera such as 1280x720@30, with even sides and at most 30 frames/s", text)
	}
	return nil
}

// Cases returns the cases that the README's figures come from, by name.
func Cases() map[string]Case {
	hd, small := Camera{1280, 720, 30}, Camera{640, 360, 15}
	minute := []Phase{{Name: "steady", For: time.Minute}}
	capped := func(kbps float64) []Phase {
		return []Phase{{"before", 15 * time.Second, 0}, {"capped", 30 * time.Second, kbps}, {"after", 25 * time.Second, 0}}
	}
	cases := map[string]Case{}
	for _, c := range []Case{
		{Name: "two", Speakers: 2, Listeners: 2, Camera: hd, Phases: minute},
		{Name: "cap1000", Speakers: 4, Listeners: 2, Camera: small, Phases: capped(1000)},
		{Name: "cap300", Speakers: 4, Listeners: 2, Camera: small, Phases: capped(300)},
		{Name: "nine", Speakers: 9, Listeners: 1, Camera: small, Phases: minute},
	} {
		c.Up = scenario.Link{Loss: 0.05, Delay: 40 * time.Millisecond, Jitter: 20 * time.Millisecond}
		c.Down, c.Warmup = c.Up, 20*time.Second
		cases[c.Name] = c
	}
	return cases
}

func (c Case) measured() (total time.Duration) {
	for _, p := range c.Phases {
		total += p.For
	}
	return total
}

func (c Case) pathsOf(speaker int, seed uint64) (up, down *link.Path) {
	for _, p := range c.Phases {
		if speaker == 0 && p.Kbps > 0 {
			c.Up, c.Down = scenario.Link{Delay: c.Up.Delay}, scenario.Link{Delay: c.Down.Delay}
		}
	}
	return link.New(c.Up, seed, time.Now()).Up, link.New(c.Down, seed, time.Now()).Down
}
