# Another device's clock backdated muted speech into a track

**Found by** an independent record of clients under faults, at 6be346b7. Of 8,642 requests in 86 rooms through 57 faults, it found one picture from after a leave in a track, and nine frames of audio that were 0.5 to 3.9 s out of place. All else held.

**How it showed.** A speaker whose offers name no `client` is muted before their connection has been dated. They send on, leave, and rejoin from a device whose clock is 5 s ahead, which moves to the standby.
In 10 of 10 such cases, up to 1.2 s from under the mute was saved. With one clock, or a connection that was 7 s old, nothing was.

**Cause.** Clients with no name count as one. So `noteRun` gives the second device's packets to the first one's parted connection, which dates its own by that clock.

**Fix.** A connection with no name that has lost its seat takes no packets while its speaker is seated again. None of the 14 cases then leaked.

**Still open, by an independent reading.** The guard lapses once the second device leaves too, and does not cover an unnamed device that takes the seat over with no leave.

**Cost.** If the same device does rejoin at once, its earlier backlog has one proof of age fewer, and may be lost.

**Test.** `TestTheClockOfADeviceThatRejoinsBackdatesNothingOfTheFirst`. Without the fix it fails on the cause, and not on a leak.
