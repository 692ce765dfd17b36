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
	lengthSize int // of each NAL unit's length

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
		return nil, c.configure(p)
	case c.began.IsZero():
		c.began, c.lastDTS = now, [rtc.Kinds]time.Duration{p.DTS, p.DTS}
	}
	kind, convert := rtc.Audio, c.audio
	if p.Video {
		kind, convert = rtc.Video, c.video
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
	if !ok {
		return nil, errBadH264
	}
	payloads := avc.Payloads(c.sets.Frame(units, p.Key), maxPayload)
	if len(payloads) == 0 {
		return nil, nil
	}
	return []speaker.Sample{{Kind: rtc.Video, DTS: p.DTS, PTS: p.DTS + p.Offset, Payloads: payloads, Key: p.Key}}, nil
}

// audio times the frames of Opus by counting them, since RTMP's timestamps are whole milliseconds, and often rougher.
func (c *converter) audio(p rtmp.Packet) (samples []speaker.Sample, _ error) {
	if c.aac == nil {
		return nil, errBadAAC
	}
	adts, err := c.aac.wrap(p.Data)
	if err != nil || len(adts) > job.MaxAAC {
		return nil, errBadAAC
	}
	frames, err := c.transcode(adts)
	if errors.Is(err, real.ErrBadAAC) {
		return nil, errBadAAC
	} else if err != nil {
		slog.Warn("an encoder's codec has failed", "err", err)
		return nil, errNoCodec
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
