package speaker

import (
	"time"

	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/sys/clock"
)

const (
	// An encoder's clock may run slow by one part in maxDrift.
	maxDrift = 1000
	// maxJitter is how far a sample may be from its time, or a timestamp step back, before that means anything.
	maxJitter = 200 * time.Millisecond
	// Timestamps have jumped if they gain over minJump, both on the last one and on the clock.
	minJump = 500 * time.Millisecond
	// splice is the time between the samples on either side of a jump.
	splice = 20 * time.Millisecond
	// Samples that stay as late for standingTime, by the clock and by their timestamps, are not a backlog that is draining.
	standingTime = 2 * time.Second
	// maxQueue is the longest queue that a relay allows for.
	maxQueue = 30 * time.Second
	// A queue that shrinks by minDrain in standingTime is draining. FFmpeg may catch up by as little as 5%.
	minDrain = standingTime / 100
	// A link whose round trip takes over maxIdleTrip may be full, and so may have backed a queue up into the encoder.
	maxIdleTrip = 500 * time.Millisecond
)

// A timeline turns an encoder's timestamps, which may restart, jump or stand still, into media time, which follows the clock.
//
// A source that has paused looks just like a queue that never drains. So the samples are moved up to the present, where they are
// mixed, and queue says how much older they may be, by which the relay decides whether they are from after an unmute.
// Only a round trip with the encoder tells the two apart: see [timeline.ruleOutQueue].
type timeline struct {
	epoch  clock.Time // when media time 0 would have come, going by the quickest sample
	queue  time.Duration
	newest time.Duration
	tracks [rtc.Kinds]struct {
		started     bool
		shift, last time.Duration // from timestamp to media time, and the last sample's media time
	}
	late lateRun

	heardAt clock.Time    // when the last sample came
	paused  time.Duration // how much of the encoder's lag arose while nothing came
	// The queue has not drained since levelAt, when it was as long as level.
	level   time.Duration
	levelAt clock.Time
}

// A lateRun is a run of samples that have all come late, and have not caught up.
type lateRun struct {
	since        clock.Time    // 0 if there is none
	from         time.Duration // the first one's media time
	first, least time.Duration // of their lags
}

// place returns the media time of a sample that has just come.
func (t *timeline) place(now clock.Time, kind rtc.Kind, dts time.Duration) time.Duration {
	if t.epoch == 0 {
		t.epoch, t.newest, t.heardAt = now.Add(-dts), dts, now
	}
	track, other := &t.tracks[kind], &t.tracks[rtc.Kinds-1-kind]
	follows := func(at time.Duration) bool {
		jumped := at > max(t.newest, now.Sub(t.epoch))+minJump
		return !jumped && at >= track.last-maxJitter
	}
	switch {
	case !track.started || follows(dts+other.shift) && !follows(dts+track.shift):
		track.shift = other.shift // That keeps sound and picture in step.
	case !follows(dts + track.shift):
		track.shift = track.last + splice - dts // It may have waited in a stalled link, so it is taken to be as old as it can be.
	}
	at := dts + track.shift
	epoch := min(now.Add(-at), t.epoch.Add(max(0, at-t.newest)/maxDrift))
	if t.queue > 0 { // It has grown or drained by as much as the epoch has moved.
		t.queue = min(max(0, t.queue+epoch.Sub(t.epoch)), maxQueue)
	}
	if t.queue < t.level-minDrain {
		t.level, t.levelAt = t.queue, now
	}
	if silence := now.Sub(t.heardAt) - max(0, at-t.newest); silence > maxJitter {
		t.paused += silence
	}
	t.epoch, t.newest, track.last, track.started = epoch, max(t.newest, at), at, true
	t.heardAt, t.paused = now, min(t.paused, t.reading(now)-t.newest)
	return at
}

// catchUp takes the media time of the sample that has just come. It reports whether it has moved later ones up to the present.
func (t *timeline) catchUp(now clock.Time, at time.Duration, paced bool) bool {
	lag, run := now.Sub(t.epoch)-at, &t.late
	switch {
	case lag <= maxJitter:
		*run = lateRun{}
		return false
	case run.since == 0 || lag < run.first-maxJitter:
		*run = lateRun{since: now, from: at, first: lag, least: lag}
	}
	// A pacer's delay will stand. That is believed only once, or uneven bursts would each move the timestamps.
	stands := paced && t.levelAt == 0
	if run.least = min(run.least, lag); !stands && min(now.Sub(run.since), at-run.from) < standingTime {
		return false
	}
	for kind := range t.tracks {
		t.tracks[kind].shift += run.least
		t.tracks[kind].last += run.least
	}
	t.newest, t.queue = t.newest+run.least, min(t.queue+run.least, maxQueue)
	t.level, t.levelAt, *run = t.queue, now, lateRun{}
	return true
}

// mayHavePaused reports whether the queue began with a silence, and has neither drained nor grown of late.
func (t *timeline) mayHavePaused(now clock.Time) bool {
	return min(t.paused, t.queue) > maxJitter && t.late.since == 0 && now.Sub(t.levelAt) >= standingTime
}

// ruleOutQueue takes a round trip whose answer came in line with the samples, and returns how much of the queue was a pause.
// If the link is idle and the encoder still does not catch up, it has nothing to catch up with.
func (t *timeline) ruleOutQueue(now clock.Time, roundTrip time.Duration) time.Duration {
	if roundTrip > maxIdleTrip || !t.mayHavePaused(now) {
		return 0
	}
	pause := min(t.paused, max(0, t.queue-roundTrip))
	t.queue, t.paused = t.queue-pause, 0
	return pause
}

// reading returns the latest media time that the encoder may have sent by now.
func (t *timeline) reading(now clock.Time) time.Duration { return now.Sub(t.epoch) + t.queue }
