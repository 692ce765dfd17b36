package real

import (
	"log/slog"
	"math"
	"slices"
	"time"

	"kiteline.dev/kiteline/internal/media"
	"kiteline.dev/kiteline/internal/media/real/job"
	"kiteline.dev/kiteline/internal/recording/feed"
)

const (
	// tries is how many codecs may fail on a part before it is shown as a slate. It can take
	// two crashes to find the camera that causes them.
	tries = 3
	// parallelWork is the decoding, in macroblocks, from which a part's cameras are decoded side by side.
	// It takes a core about 80 ms. Below it they take turns, and the first crash shows who caused it.
	parallelWork = 100_000
	// A speaker whose video crashes a codec has it banned for firstBan, and twice as long
	// each time after, so that a hostile one costs its room less and less.
	firstBan = 4 * feed.PartsPerSegment
)

var errBanned = overLimit("the video crashed or hung the decoder")

// An encoder writes one feed. It starts a codec when it has none.
type encoder struct {
	*engine
	id    uint64
	codec *codec
	// decoded is the last picture that the codec has of each camera that has a tile.
	decoded    map[*camera]*picture
	sceneState sceneState
	// charged is the work that has been paid for in the current job, for each camera, in macroblocks.
	charged  map[uint64]int
	limiter  limiter
	lossless flacEncoder

	// These are of the last part.
	table     feed.Bundle
	took      time.Duration
	overdraft feed.Overdraft
}

func (e *encoder) Took() time.Duration { return e.took }

func (e *encoder) Tracks() feed.Bundle { return e.table }

func (e *encoder) Encode(dst []byte, c *media.Composition) []byte {
	e.table = nil
	e.setScene(c)
	if e.flac {
		out := e.run(c, job.Job{})
		dst = e.appendRendition(dst, c.Part, e.events(c), e.flacTrack(c), e.videoTrack(0, c.Part, out.video[0]))
		return e.appendThumbnail(dst, c, out.thumbnail)
	}
	samples, start := e.sound(c)
	if c.Overdraft != nil {
		e.overdraft = c.Overdraft
	}
	j := job.Job{Audio: job.PackSamples(samples), Overdraft: e.overdraft}
	out := e.run(c, j)
	c.Unheard = out.audio == nil
	audio, events := e.audioTrack(start, j.AudioFrames(), out.audio), e.events(c)
	for rung := range e.rungs {
		dst = e.appendRendition(dst, c.Part, events, audio, e.videoTrack(rung, c.Part, out.video[rung]))
	}
	e.overdraft = e.overdraftOf(c.Part)
	c.Overdraft = e.overdraft
	return e.appendThumbnail(e.appendRendition(dst, c.Part, events, audio), c, out.thumbnail)
}

// overdraftOf returns the overdraft of the part whose rungs are in the table.
func (e *encoder) overdraftOf(part feed.Part) (overdraft feed.Overdraft) {
	if part.Index() != 0 {
		return nil
	}
	rate := e.format.FrameRate
	frames := int(e.profile.Ticks(part+1, rate) - e.profile.Ticks(part, rate))
	for rung := range e.rungs {
		share := e.openings[rung].Peak / 8 * frames / rate
		overdraft = append(overdraft, uint32(max(0, int(e.table[rung].Ref.Size)-share)))
	}
	return overdraft
}

// run has a codec do a job that has only its audio so far. The output lacks whatever no codec would make.
func (e *encoder) run(c *media.Composition, j job.Job) (out output) {
	for range tries {
		got, err := e.try(c, j)
		if err == nil {
			return got
		}
		if len(got.audio) == j.AudioFrames() {
			out.audio = got.audio
		}
		slog.Warn("a room's codec failed", "part", c.Part, "err", err)
		e.codec = nil
		for _, tile := range slices.Concat(c.Frames...) {
			tile.Usage.Unshown = true
		}
	}
	return out
}

func (e *encoder) try(c *media.Composition, j job.Job) (_ output, err error) {
	if e.codec == nil {
		if e.codec, err = startCodec(e.program, e.args...); err != nil {
			return output{}, err
		}
		e.decoded, e.sceneState.sprites = nil, nil // and a codec opens with a keyframe
	}
	rate := e.format.FrameRate
	j.Rungs, j.Left = e.rungs, rate-int(e.profile.Ticks(c.Part, rate)%uint64(rate))
	clear(e.charged)
	e.borrow(c)
	cast := map[uint64]media.Tile{} // by camera
	e.addScenes(&j, c)
	for _, tiles := range c.Frames {
		for _, tile := range tiles {
			cast[cameraOf(tile).id] = tile
		}
	}
	j.Terms = e.terms(cast)
	out, outcome, err := e.codec.run(j)
	e.took = outcome.total
	for id, tile := range cast {
		surcharge(tile.Usage, e.charged[id], outcome.took[id])
		tile.Usage.Unshown = tile.Usage.Unshown || outcome.refused[id]
		switch {
		case err != nil && outcome.decoding[id]:
			blame(tile, c.Part, len(outcome.decoding) == 1)
		case outcome.refused[id] && outcome.took[id] >= j.Terms[id].Budget:
			cameraOf(tile).fail(errOverShare(tile.Usage))
		case outcome.refused[id]:
			cameraOf(tile).fail(errDamaged)
		}
	}
	return out, err
}

// terms returns how the codec shall decode each of a job's cameras, whose frames have been charged for.
func (e *encoder) terms(cast map[uint64]media.Tile) map[uint64]job.Terms {
	terms, work := map[uint64]job.Terms{}, 0
	cameras := map[*media.Usage]int{} // by speaker, who may change stream or layer within a job
	for _, tile := range cast {
		cameras[tile.Usage]++
	}
	for u := range cameras {
		work += u.Work
	}
	for id, tile := range cast {
		u := tile.Usage
		affordable := e.charged[id] + savings(u)/cameras[u]
		terms[id] = job.Terms{Budget: time.Duration(affordable) * nanosPerMB, Alone: work < parallelWork || u.Crashes > 0}
	}
	return terms
}

// blame counts a crash or a hang against a speaker whose video was being decoded. If theirs was the only
// one, it is banned. Otherwise it is decoded alone from now on, so that the next crash finds the culprit.
func blame(tile media.Tile, part feed.Part, alone bool) {
	u := tile.Usage
	if alone {
		u.BannedUntil = part + firstBan<<min(u.Crashes, 16)
		cameraOf(tile).fail(errBanned)
	}
	u.Crashes++
}

func cameraOf(tile media.Tile) *camera { return tile.Picture.(*picture).camera }

// advance returns the frames that bring a tile up to its picture, and the picture that it then shows. If the
// speaker is over their share, that is the one from before, or nil. All that a codec decodes passes through
// here, replays for a new codec included. But what an earlier encoder has charged for is free once more: that
// one was replaced because a part was refused, which is not this speaker's doing.
func (e *encoder) advance(tile media.Tile, part feed.Part) (job.Tile, *picture) {
	p := tile.Picture.(*picture)
	last, held := e.decoded[p.camera], job.Tile{Camera: p.camera.id}
	if p == last || p.unaffordable {
		return held, last
	}
	chain, follows := p.since(last)
	if len(chain) == 0 {
		p.camera.fail(media.ErrNeedsKeyframe)
		return held, last
	}
	// A decoder knows one geometry only, or slices could make it switch between old ones uncharged.
	reset := last == nil || last.geometry != p.geometry || !follows && chain[0].open
	// A new decoder may be a long GOP behind. It takes as many parts as it needs to catch up, and
	// leaves a part's share for the frames that follow. Its tile is empty meanwhile.
	affordable, catchingUp := math.MaxInt, last == nil || last.number < p.camera.wholeFrom
	if earn(tile.Usage, part); catchingUp {
		affordable = max(0, savings(tile.Usage)-shareOf(tile.Usage))
	}
	n, cost, unpaid := e.price(chain, reset, affordable)
	if n == 0 {
		if last == nil {
			p.camera.refuse(errOverShare(tile.Usage))
		}
		return held, last
	}
	if err := charge(tile.Usage, unpaid); err != nil {
		p.unaffordable = true
		p.camera.fail(err)
		return held, last
	}
	if !follows {
		p.camera.wholeFrom = chain[0].number + chain[0].recovery
	}
	if n < len(chain) {
		p.camera.wholeFrom = max(p.camera.wholeFrom, p.number)
	}
	if e.charged == nil {
		e.charged = map[uint64]int{}
	}
	e.charged[p.camera.id] += cost
	frames := make([][]byte, n)
	for i, q := range chain[:n] {
		frames[i], q.chargedBy = q.data, e.id
	}
	return job.Tile{Camera: p.camera.id, Codec: p.geometry.codec, Frames: frames, Reset: reset, Midstream: reset && chain[0].open}, chain[n-1]
}

// price returns how many of a chain's pictures a speaker can afford, their cost, and how much of that is yet to be charged.
func (e *encoder) price(chain []*picture, reset bool, affordable int) (n, cost, unpaid int) {
	for _, q := range chain {
		work := q.cost()
		if reset && n == 0 {
			work += q.geometry.setupCost()
		}
		if q.chargedBy == 0 || q.chargedBy == e.id {
			if unpaid+work > affordable {
				break
			}
			unpaid += work
		}
		n, cost = n+1, cost+work
	}
	return n, cost, unpaid
}
