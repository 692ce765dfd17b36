# One offer could stop an overloaded loop from dropping video

**Found by** a tester of the speakers' path, by reading.

**How it showed.** After one offer had named payload type 96 as audio, the socket's filter passed all video of that type, in every room of the loop.

**Cause.** A type that any connection had ever used for audio was never dropped.

**Fix.** Such a type is dropped by its size, over 720 bytes.

**Cost.** Audio of over 256 kbit/s on such a type is dropped with the video, in that last stage of an overload.

**Test.** `TestOneOfferCannotShieldAPayloadTypeFromTheFilter` in internal/rtc.

**Role.** Relay.
