package codec

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"github.com/ebitengine/purego"
	"golang.org/x/sys/unix"

	"kiteline.dev/kiteline/internal/media/real/job"
)

// opusForAudio is libopus's application for music as well as speech.
const opusForAudio = 2049

// A transcoder turns one stream of AAC into Opus, in the one channel that a feed has.
type transcoder struct {
	*Library
	// These are of libavutil, libswresample and libopus, to all of which libavcodec is linked.
	getInt         func(context uintptr, name string, flags int32, value *int64) int32
	getText        func(context uintptr, name string, flags int32, value **byte) int32
	free           func(text *byte)
	newResampler   func() uintptr
	startResampler func(resampler uintptr) int32
	freeResampler  func(resampler *uintptr)
	resample       func(resampler uintptr, out *[8]*byte, space int32, in *[8]*byte, samples int32) int32
	newOpus        func(rate, channels, application int32, status *int32) uintptr
	encodeOpus     func(encoder uintptr, samples *float32, count int32, out *byte, space int32) int32

	decoder, resampler, encoder uintptr
	packet                      *avPacket
	decoded, resampled          *avFrame
	rate                        int64 // that the resampler takes
	layout                      string
	samples                     []float32
}

// maxResampled is how many samples the longest frame of AAC becomes: 1,024 at 7,350 Hz, with some to spare.
const maxResampled = 8192

// Transcode answers each frame of AAC that comes from in with those of Opus that it completes. See [job.AACToOpus].
func (lib *Library) Transcode(in io.Reader, out io.Writer) error {
	t, err := lib.newTranscoder()
	if err != nil {
		return err
	}
	frames, replies := bufio.NewReader(in), bufio.NewWriter(out)
	for good := true; ; {
		if err := errors.Join(job.Reply{Refused: !good}.Write(replies), replies.Flush()); err != nil {
			return err
		}
		request, err := job.ReadReply(frames, job.MaxAAC)
		if err != nil {
			return nil // The edge has no more.
		}
		for good = t.decode(request.Frame.Data); len(t.samples) >= job.OpusSamples; t.samples = t.samples[job.OpusSamples:] {
			var frame [job.MaxOpus]byte
			if size := t.encodeOpus(t.encoder, &t.samples[0], job.OpusSamples, &frame[0], job.MaxOpus); size > 0 {
				_ = job.Reply{Frame: job.Frame{Data: frame[:size]}}.Write(replies) // The flush reports it.
			}
		}
	}
}

func (lib *Library) newTranscoder() (_ *transcoder, err error) {
	t := &transcoder{Library: lib, packet: lib.newPacket(), decoded: lib.newFrame(), resampled: lib.newFrame()}
	for name, function := range map[string]any{
		"av_opt_get_int": &t.getInt, "av_opt_get": &t.getText, "av_free": &t.free,
		"opus_encoder_create": &t.newOpus, "opus_encode_float": &t.encodeOpus,
		"swr_alloc": &t.newResampler, "swr_init": &t.startResampler, "swr_free": &t.freeResampler, "swr_convert": &t.resample,
	} {
		address, err := purego.Dlsym(lib.handle, name)
		if err != nil {
			return nil, errors.New("this build of libavcodec is not linked to libopus and libswresample; install one that is, such as Debian's")
		}
		purego.RegisterFunc(function, address)
	}
	// As in newAudioEncoder, a buffer for sound is allocated as a picture.
	t.resampled.width, t.resampled.height, t.resampled.format = 4*maxResampled, 1, formatYUV444
	if t.encoder = t.newOpus(job.SampleRate, 1, opusForAudio, new(int32)); t.encoder == 0 || lib.allocPlanes(t.resampled, 0) < 0 {
		return nil, errors.New("there is no memory for audio")
	}
	t.decoder, err = lib.openContext(lib.findDecoder("aac"), map[string]string{})
	return t, err
}

// decode adds a frame's sound to the samples, and reports whether the frame was good.
func (t *transcoder) decode(frame []byte) bool {
	if t.allocData(t.packet, int32(len(frame))) < 0 {
		return false
	}
	defer t.releaseData(t.packet)
	if copy(unsafe.Slice(t.packet.data, t.packet.size), frame); t.sendPacket(t.decoder, t.packet) < 0 {
		return false
	}
	for t.receiveFrame(t.decoder, t.decoded) >= 0 {
		if !t.fitResampler() {
			return false
		}
		count := t.resample(t.resampler, &t.resampled.planes, maxResampled, t.decoded.allPlanes, t.decoded.samples)
		t.samples = append(t.samples, unsafe.Slice((*float32)(unsafe.Pointer(t.resampled.planes[0])), max(0, count))...)
	}
	return true
}

// fitResampler reports whether there is one for the decoded frame. Only a frame shows HE-AAC's rate and channels.
func (t *transcoder) fitResampler() bool {
	var rate int64
	layout := t.decodedLayout()
	if t.getInt(t.decoder, "ar", 0, &rate) < 0 || layout == "" || t.decoded.format != formatPlanarFloat {
		return false
	}
	if rate == t.rate && layout == t.layout {
		return true
	}
	t.freeResampler(&t.resampler)
	t.resampler, t.rate = t.newResampler(), 0
	channels, subwoofer := layout, "0"
	if strings.HasSuffix(layout, " channels") { // Nothing says which is which, so none is left out.
		channels, subwoofer = fmt.Sprint(slices.Index(append(t.decoded.planes[:], nil), nil), "c"), "0.7"
	}
	for option, value := range map[string]string{
		"isr": fmt.Sprint(rate), "ichl": channels, "isf": "fltp", "lfe_mix_level": subwoofer,
		"osr": strconv.Itoa(job.SampleRate), "ochl": "mono", "osf": "flt", "rematrix_maxval": "1",
	} {
		if t.setOption(t.resampler, option, value, 0) < 0 {
			return false
		}
	}
	if t.startResampler(t.resampler) < 0 {
		return false
	}
	t.rate, t.layout = rate, layout
	return true
}

// decodedLayout returns the name of the decoded frame's channel layout, or "". A count of channels would not do:
// libswresample takes three for 2.1, and so drops the centre of AAC's 3.0 as a subwoofer's.
func (t *transcoder) decodedLayout() string {
	var name *byte
	if t.getText(t.decoder, "ch_layout", 0, &name) < 0 || name == nil {
		return ""
	}
	defer t.free(name)
	return unix.BytePtrToString(name)
}
