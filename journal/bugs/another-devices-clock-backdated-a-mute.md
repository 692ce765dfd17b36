# Another device's clock backdated muted speech into a track

**Found by** an independent record of clients under faults, at 6be346b7. Of 8,642 requests in 86 rooms through 57 faults, it found one picture from after a leave in a track, and nine frames of audio that were 0.5 to 3.9 s out of place. All else held.

**How it showed.** A speaker whose offers name no `client` is muted before their connection has been dated. They send on, leave, and rejoin from a device whose clock is 5 s ahead, which moves to the standby.
In 10 of 10 such cases, up to 1.2 s from under the mute was saved. With one clock, or a connection that was 7 s old, nothing was.

**Cause.** Clients with no name count as one. So `noteRun` gives the second device's packets to the first one's parted connection, which dates its own by that clock.

**A first fix** gave a parted connection with no name no packets while its speaker was seated again. None of the 14 cases then leaked. An independent reading found three ways round it:
the second device leaves too, it takes the seat over with no leave, or two names share the 8 bits that a stream's id has of them. In virtual time each saved all of a mute of 0.4 s.

**Fix** (`internal/relay/senderclock.go`). Each run for the other relay has a 64-bit hash of its client's name. A connection goes by a run's clock only if it has the same name.
The time at which a nameless speaker began at the other relay still confirms a connection's own bounds, if it had the seat then. That uses no sender's clock.

| weighed | why not |
|---|---|
| More bits of the stream's id | They would come out of the 36 that keep two relays' streams apart. |
| The DTLS certificate, for clients with no name | Browsers and pion make one for each connection, and a program may use one for several devices. |
| Nothing at all from the other relay, without a name | A plain stall with a move and a mute then lost its last 0.3 s. |

**Cost.** Up to 25 bytes for each run between relays. A client with no name has one proof of age fewer: 1,000 random shows lost 2.0% of their speech, against 1.6% before, and 1.5% with a name.
So has any client while its other relay is of an older build, which skips the new bytes and sends none.

**Test.** `TestAnotherDevicesClockBackdatesNoMutedSpeech`, in which five of six cases leaked. Four tests that rest on the other relay's clock now name their client, and the random shows run both ways.

## Clients with no name

At first they had no use of the other relay's clock at all. An independent check of the changed tests showed that they then lost 3 s and more of speech that had been saved before.

**Fix.** A nameless standby that has had no media, and has displaced no connection, adopts the first connection that sends from its own IP address to the other relay. It goes by no other, so a takeover or a rejoin still dates nothing.

**Still open.** Two nameless devices at one address that each connect to only one relay are just such a pair. `TestNamelessDevicesOnOneRelayEachBackdateNoMutedSpeech` is expected to fail. A nameless primary has no use of its standby's clock.

**Test.** `go test ./internal/relay -run ClientWithNoName`.

**Role.** Relay.
