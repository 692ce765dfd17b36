package ingest

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"kiteline.dev/kiteline/internal/media/avc"
	"kiteline.dev/kiteline/internal/media/real"
	"kiteline.dev/kiteline/internal/media/real/job"
	"kiteline.dev/kiteline/internal/rtc"
	"kiteline.dev/kiteline/internal/rtc/speaker"
	"kiteline.dev/kiteline/internal/rtmp"
	"kiteline.dev/kiteline/internal/wire/problem"
)

const (
	// maxPayload leaves room in a datagram for the headers, and for those of FEC.
	maxPayload = 1150
	opusTime   = job.OpusSamples * time.Second / job.SampleRate
	// maxSlip is how far the count of samples may be from the encoder's timestamps before a gap is left, or a frame dropped.
	maxSlip = 3 * opusTime
	// If the count is over maxLead ahead, the timestamps have stepped back.
	maxLead = 200 * time.Millisecond
	// maxDamaged is how many frames of one kind may fail in a row. That is one or two seconds.
	maxDamaged = 50
	// A live stream is at most rtmp.Timeout ahead of the time for which it has run, and one part in fastClock of that.
	fastClock = 20
	// A step of the timestamps that is longer than maxFrameTime is a jump, and no media.
	maxFrameTime = 2 * time.Second
)

// A badSetting is why a stream is refused, in words that name what to change. The room's host is told too.
type badSetting struct {
	error
	media  problem.Media
	reason problem.Reason
}

var (
	errBadH264 = &badSetting{errors.New("the H.264 is malformed; restart the encoder"), problem.Video, problem.Undecodable}
	errBadAAC  = &badSetting{errors.New("the audio does not decode; choose AAC-LC in stereo"), problem.Audio, problem.Undecodable}
	errOddAAC  = &badSetting{errors.New("this kind of AAC is not supported; choose AAC-LC at 48 kHz"), problem.Audio, problem.Unsupported}
	errTooFast = &badSetting{errors.New("the stream is faster than real time; give FFmpeg -re"), problem.Unknown, problem.Policed}
	errTooMuch = &badSetting{
		fmt.Errorf("the stream has over %d Mbit/s, or a frame of over %d MB; set the bitrate to at most 6,000 kbit/s",
			rtmp.MaxBitRate/1_000_000, rtmp.MaxFrame>>20),
		problem.Unknown, problem.Policed,
	}
)

// settingBehind returns the setting that has caused a connection's error, or else that error.
func settingBehind(err error) error {
	switch {
	case errors.Is(err, rtmp.ErrVideoCodec), errors.Is(err, rtmp.ErrMultitrack):
		return &badSetting{err, problem.Video, problem.Unsupported}
	case errors.Is(err, rtmp.ErrAudioCodec):
		return &badSetting{err, problem.Audio, problem.Unsupported}
	case errors.Is(err, rtmp.ErrProtocol):
		return &badSetting{err, problem.Unknown, problem.Undecodable}
	case errors.Is(err, rtmp.ErrTooMuch):
		return errTooMuch
	case errors.Is(err, os.ErrDeadlineExceeded):
		return fmt.Errorf("no media has come for %v", rtmp.Timeout)
	}
	return err
}

// A converter turns one encoder's packets into what WebRTC carries.
type converter struct {
	transcode func(adts []byte) ([][]byte, error)
	damaged   [rtc.Kinds]int // frames in a row
	began     time.Time
	// lastDTS is each kind's last timestamp, and played how much of it has come.
	lastDTS, played [rtc.Kinds]time.Duration

	sets       avc.Repeater
	lengthSize int  // of each NAL unit's length
	startCodes bool // the last message had those in place of lengths
	pictures   assembler
	pictureAt  time.Time // when the last message of video came

	aac     *aacConfig
	opusAt  time.Duration // the timestamp of the next frame
	sounded bool
}

func newConverter(transcode func([]byte) ([][]byte, error)) *converter {
	return &converter{transcode: transcode, lengthSize: 4}
}

func (c *converter) convert(now time.Time, p rtmp.Packet) (samples []speaker.Sample, err error) {
	switch {
	case p.Config:
		if p.Video {
			samples = c.flush() // It is decoded by the earlier parameter sets.
		}
		return samples, c.configure(p)
	case c.began.IsZero():
		c.began, c.lastDTS = now, [rtc.Kinds]time.Duration{p.DTS, p.DTS}
	}
	kind, convert := rtc.Audio, c.audio
	if p.Video {
		kind, convert, c.pictureAt = rtc.Video, c.video, now
	}
	if step := p.DTS - c.lastDTS[kind]; step.Abs() <= maxFrameTime {
		c.played[kind] += step
	}
	c.lastDTS[kind] = p.DTS
	if age := now.Sub(c.began); c.played[kind] > age+age/fastClock+rtmp.Timeout {
		return nil, errTooFast
	}
	samples, err = convert(p)
	if _, damaged := errors.AsType[*badSetting](err); !damaged {
		c.damaged[kind] = 0
	} else if c.damaged[kind]++; c.damaged[kind] < maxDamaged {
		return nil, nil
	}
	if now.Sub(c.pictureAt) > maxLead { // The sound goes on, so no slice is on its way. The next picture of a still screen may be far off.
		samples = append(c.flush(), samples...)
	}
	return samples, err
}

func (c *converter) configure(p rtmp.Packet) (err error) {
	if !p.Video {
		c.aac, err = readAACConfig(p.Data)
	} else if lengthSize, sets := readAVCConfig(p.Data); lengthSize > 0 {
		c.lengthSize = lengthSize
		c.sets.Note(sets)
	}
	return err
}

func (c *converter) video(p rtmp.Packet) ([]speaker.Sample, error) {
	units, ok := avc.SplitSized(p.Data, c.lengthSize)
	// Some devices send start codes in place of lengths. One of three bytes may pass for a length, so the last message has a say.
	if c.startCodes = hasStartCode(p.Data) && (c.startCodes || !ok); c.startCodes {
		units = avc.SplitAnnexB(p.Data)
	} else if !ok {
		return nil, errBadH264
	}
	whole, ok := c.pictures.add(p, units)
	if !ok {
		return nil, errTooMuch
	}
	return c.samplesOf(whole), nil
}

// flush returns the picture that waits for more slices, if there is one.
func (c *converter) flush() []speaker.Sample { return c.samplesOf(c.pictures.flush()) }

func (c *converter) samplesOf(pictures []picture) (samples []speaker.Sample) {
	for _, p := range pictures {
		if payloads := avc.Payloads(c.sets.Frame(p.units, p.key), maxPayload); len(payloads) > 0 {
			samples = append(samples, speaker.Sample{Kind: rtc.Video, DTS: p.dts, PTS: p.pts, Payloads: payloads, Key: p.key})
		}
	}
	return samples
}

// toOpus returns the frames of Opus that a message of AAC completes.
func (c *converter) toOpus(message []byte) (frames [][]byte, _ error) {
	wrapped, ok := inADTS(message, c.aac)
	if !ok {
		return nil, errBadAAC
	}
	for _, adts := range wrapped {
		if len(adts) > job.MaxAAC {
			return nil, errBadAAC
		}
		more, err := c.transcode(adts)
		if errors.Is(err, real.ErrBadAAC) {
			return nil, errBadAAC
		} else if err != nil {
			slog.Warn("an encoder's codec has failed", "err", err)
			return nil, errNoCodec
		}
		frames = append(frames, more...)
	}
	return frames, nil
}

// audio times the frames of Opus by counting them, since RTMP's timestamps are whole milliseconds, and often rougher.
func (c *converter) audio(p rtmp.Packet) (samples []speaker.Sample, _ error) {
	frames, err := c.toOpus(p.Data)
	if err != nil {
		return nil, err
	}
	switch ahead := c.opusAt - p.DTS; {
	case !c.sounded || ahead < -maxSlip || ahead > maxLead:
		c.opusAt, c.sounded = p.DTS, true
	case ahead > maxSlip && len(frames) > 0:
		frames = frames[1:]
	}
	for _, frame := range frames {
		samples = append(samples, speaker.Sample{Kind: rtc.Audio, DTS: c.opusAt, PTS: c.opusAt, Payloads: [][]byte{frame}})
		c.opusAt += opusTime
	}
	return samples, nil
}
