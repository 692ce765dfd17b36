# Devices that bend FLV's rules were dropped

**Found by** an independent check, which replayed faults from other systems' bug reports. Scripts stood in for the devices.

| what the device sends | how it showed | cause | fix |
|---|---|---|---|
| A message for each slice | The picture froze, with no problem listed | Each message was sent as a frame | An assembler joins a picture's messages |
| IDR pictures with no flag | `no_keyframe` for good | The parameter sets were added by the flag | An IDR slice counts as the flag |
| Start codes, or ADTS headers | The stream ended as `undecodable` | Neither was read | Both are read, in frames and in configs |
| AAC in 3.0 | A voice in the centre was silent | The resampler got a count of channels, and takes three for 2.1 | It gets the decoder's layout. If that has no name, no channel is left out |
| Nothing, until it is acknowledged | It would stop after 2.5 MB | The edge announced a window, and kept only the peer's | The edge acknowledges each half of its own |
| No frames while its screen is still | The picture left the feed after 3 s | Only a speaker who says `screen_on` was held | The mixer holds an encoder's last picture while its sound goes on |

**Where a picture ends.** No slice header says that it is the last. Holding every picture until the next would delay all encoders by a frame, and an encoder of one picture a second by a second.
So nothing is held until a picture has been split. That first picture has already left in part, and is sent again whole, a millisecond later. If two pictures then end with the same slice, each later one leaves with that slice.
An encoder that cuts slices by size waits for its next picture, or for 200 ms while its sound goes on. The limit of messages rose from 500 to 1,000 a second for such encoders.

**Not chosen.** Slices could leave at once without the RTP marker, which the mixer tolerates. Browsers need the marker to end a frame. A field in the stream key could say `screen_on`, but an encoder's scene changes between camera and screen at will.

**Cost.** An encoder whose camera has failed shows its last picture, and not its avatar. So does a Go speaker that receives nothing, unless it says `video_off`.

**Tests.** pictures_test.go in internal/rtmp/ingest, `TestAVoiceInAnyChannelOfAACIsHeard`, `TestAPublisherThatWaitsForAcknowledgementsGetsThem` and `TestAnEncodersStillPictureStaysForAsLongAsItsSoundDoes`.

**Role.** Edge.
