package job

// AACToOpus is the argument with which a codec does no jobs, and transcodes the sound of one RTMP encoder.
//
// Both ways it then speaks in Replies. It is sent frames of AAC in ADTS. It answers each with the frames of Opus that this
// completes, and then with a Reply that has no frame, and is Refused if the AAC did not decode. It sends one such when it is ready too.
const AACToOpus = "--aac-to-opus"

// The most bytes that each format allows a frame.
const (
	MaxAAC  = 8191
	MaxOpus = 1275
)

// OpusSamples is the length of a frame, which is 20 ms.
const OpusSamples = SampleRate / 50
