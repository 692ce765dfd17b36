package rtmp

import (
	"bytes"
	"errors"
	"io"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"
)

// A Packet is one frame of H.264 or AAC, or the configuration of its decoder.
type Packet struct {
	Video bool
	// Config says that Data is an AVCDecoderConfigurationRecord or an AudioSpecificConfig.
	Config bool
	Key    bool
	// DTS is when it is decoded, and Offset how much later it is shown. The wire has whole milliseconds.
	DTS, Offset time.Duration
	Data        []byte // Video is in AVCC form: length-prefixed NAL units.
	// RoundTrip is that of a [Conn.Ping] which was answered just ahead of this packet, or 0.
	RoundTrip time.Duration
}

// These errors say that a publisher has chosen another codec.
var (
	ErrVideoCodec = errors.New("the video is not H.264; set the encoder's video codec to H.264 (AVC)")
	ErrAudioCodec = errors.New("the audio is not AAC; set the encoder's audio codec to AAC")
	ErrMultitrack = errors.New("the video uses extensions of enhanced RTMP; turn off the encoder's multitrack video")
)

// The fields of an FLV tag's header.
const (
	keyframe, interframe, videoCommand = 1, 2, 5
	enhancedVideo                      = 0x80
	aacHeader                          = message.CodecMPEG4Audio<<4 | 0x0f // whatever its rate and channels
	configPacket, framePacket          = 0, 1
	videoHeaderSize, audioHeaderSize   = 5, 2
	offsetSize                         = 3
	// These are of enhanced RTMP.
	enhancedAudio, frameWithoutOffset, multitrackPacket = 9, 3, 6
)

// Write sends a packet of a publication. Audio and video must each open with a Config packet.
//
// The library cannot write a message of several chunks whose timestamp delta needs over 24 bits, which is 4.6 hours.
// So the Config, which fits in one chunk, must have the timestamp of the first frame, and not 0.
func (c *Conn) Write(p Packet) error {
	packetType := byte(framePacket)
	if p.Config {
		packetType = configPacket
	}
	if !p.Video {
		return c.write(audioChunks, message.TypeAudio, c.stream, p.DTS, append([]byte{aacHeader, packetType}, p.Data...))
	}
	frameType, offset := byte(interframe), p.Offset.Milliseconds()
	if p.Key || p.Config {
		frameType = keyframe
	}
	header := []byte{frameType<<4 | message.CodecH264, packetType, byte(offset >> 16), byte(offset >> 8), byte(offset)}
	return c.write(videoChunks, message.TypeVideo, c.stream, p.DTS, append(header, p.Data...))
}

// ErrUnpublished says that a publisher has ended its stream on purpose.
var ErrUnpublished = errors.New("the encoder has ended its stream")

// Read returns the next packet of a publisher who has been admitted.
func (c *Conn) Read() (Packet, error) {
	_ = c.net.SetReadDeadline(time.Now().Add(Timeout)) // If it is closed, the read says so.
	for {
		m, err := c.next()
		if errors.Is(err, io.ErrUnexpectedEOF) {
			err = io.EOF
		}
		if err != nil {
			return Packet{}, err
		}
		p := Packet{DTS: m.Timestamp}
		switch name := callIn(m).name(); {
		case name == "FCUnpublish" || name == "deleteStream" || name == "closeStream":
			err = ErrUnpublished
		case len(m.Body) == 0:
		case message.Type(m.Type) == message.TypeVideo:
			err = p.readVideo(m.Body)
		case message.Type(m.Type) == message.TypeAudio:
			err = p.readAudio(m.Body)
		}
		if err != nil || len(p.Data) > 0 {
			p.RoundTrip, c.ping.took = c.ping.took, 0
			return p, err
		}
	}
}

// readVideo leaves Data empty if the tag holds neither a frame nor a configuration.
func (p *Packet) readVideo(tag []byte) error {
	if tag[0]&enhancedVideo != 0 {
		return p.readEnhancedVideo(tag)
	}
	switch {
	case tag[0]&0x0f != message.CodecH264:
		return ErrVideoCodec
	case len(tag) < videoHeaderSize || tag[0]>>4 == videoCommand || tag[1] > framePacket:
		return nil
	}
	p.Video, p.Config, p.Key = true, tag[1] == configPacket, tag[0]>>4 == keyframe
	p.Offset, p.Data = compositionOffset(tag[2:]), tag[videoHeaderSize:]
	return nil
}

// readEnhancedVideo reads a tag of enhanced RTMP, which names its codec by four characters.
func (p *Packet) readEnhancedVideo(tag []byte) error {
	frameType, packetType := tag[0]&^enhancedVideo>>4, tag[0]&0x0f
	data, isH264 := bytes.CutPrefix(tag[1:], []byte("avc1"))
	switch {
	case frameType == videoCommand:
		return nil
	case packetType >= multitrackPacket:
		return ErrMultitrack
	case !isH264:
		return ErrVideoCodec
	case packetType == framePacket && len(data) > offsetSize:
		p.Offset, p.Data = compositionOffset(data), data[offsetSize:]
	case packetType == configPacket || packetType == frameWithoutOffset:
		p.Data = data
	}
	p.Video, p.Config, p.Key = true, packetType == configPacket, frameType == keyframe
	return nil
}

func compositionOffset(b []byte) time.Duration {
	return time.Duration(int32(bigEndian(b[:offsetSize])<<8)>>8) * time.Millisecond
}

func (p *Packet) readAudio(tag []byte) error {
	data, named := bytes.CutPrefix(tag[1:], []byte("mp4a"))
	switch format, packetType := tag[0]>>4, tag[0]&0x0f; {
	case format == enhancedAudio && named:
		if packetType <= framePacket {
			p.Config, p.Data = packetType == configPacket, data
		}
	case format != message.CodecMPEG4Audio:
		return ErrAudioCodec
	case len(tag) > audioHeaderSize:
		p.Config, p.Data = tag[1] == configPacket, tag[audioHeaderSize:]
	}
	return nil
}
