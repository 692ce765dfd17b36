package room

import "slices"

// A CodecChoice says which video codec a speaker should send. A relay never transcodes, so there is
// one for each speaker who could send a codec that some other speaker cannot decode.
type CodecChoice struct {
	Speaker Speaker `json:"speaker"`
	Codec   string  `json:"codec" enum:"VP8,H264" doc:"Of the codecs that the speaker offered to send, the one that most of the others can decode. They can change to it at any keyframe, without a new offer."`
	// UnseenBy follows the codec that is being sent, so it also covers a speaker who ignores Codec.
	UnseenBy []Speaker `json:"unseen_by,omitempty" doc:"The speakers who get no video of this one, as they cannot decode what is being sent. Audio and the feed are not affected."`
}

// Equal reports whether two choices say the same.
func (c CodecChoice) Equal(d CodecChoice) bool {
	return c.Speaker == d.Speaker && c.Codec == d.Codec && slices.Equal(c.UnseenBy, d.UnseenBy)
}
