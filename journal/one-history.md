# One history for each stream, and cursors instead of queues

**The rule.** A relay keeps one history for each stream, and every reader is a cursor in it. Video [no longer waits for whole frames](holes.md), as it does below.

A relay needs a stream's recent packets four times over: to forward them, to resend them, to start a late listener
from a keyframe, and to replay four seconds to a mixer that takes over. Each could have had a queue of its own, with
its own copy, bound and way of overflowing.

We keep one log for each stream, in order of arrival and already in the trunk's format, with an index by sequence
number. Every reader is a cursor in it.

- A packet is copied once on the way in, and encrypted for each listener straight from there.
- A subscription is a position in each stream. A replay is an old position, so there is no seam between replay and live
  at which a packet could be lost. A slow subscriber needs no queue: its cursor stays, and so do its ticks.
- A slot is a sequence number in the chain of whole frames. Starting from a held keyframe is an old number.
- A mute ends the stream, and nothing of the speaker is left anywhere else.

The log is made of 16 KiB pages from a pool, since a ring sized for the most that a speaker may send (1 MiB) would be
twice our whole allowance for a speaker, and 12 GiB for the 12,000 thin speakers of `storm.yaml`.

## Two things that we changed before they ran

**Forwarding video as it comes.** We first meant to pass holes on, so that the two hops repair side by side. But each
packet lost on the uplink is then asked for by every listener, repeatedly, while we have nothing to give, and a slot
cannot drop a frame or change its source cleanly. With parity on the uplink most holes close within the frame, so
video waits for whole frames. Sound still goes at once.

**Resending with other padding.** A resend has the same SSRC and number, and so the same AES-GCM nonce. Sealing other
bytes under it would give away the authentication key. Each slot therefore remembers the timestamp and padding of its
last 256 packets, and a stream never lets a number change its payload. The test speakers fail on any nonce that they
see with two ciphertexts.
