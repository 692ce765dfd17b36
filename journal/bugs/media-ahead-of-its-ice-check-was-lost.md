# Media that came from a new address ahead of its ICE check was lost

**Found by** [an independent test of the gate](../audits/the-gate-under-stalls-and-pauses.md#4-a-packet-that-overtakes-its-check-after-a-rebind-is-saved-nowhere).

**How it showed.** With a new port every 3 s and no fault, single audio packets of stock clients were saved nowhere. In virtual time all was lost that came before the check, if the speaker then resent nothing.

**Cause.** Only a check admits an address, so SRTP from any other was dropped. NACKs go to the old address until the new one has answered a challenge. A speaker who hears nothing moves to the standby, and the guess at a lost tail is NACKed for one round only.
We reproduced the loss, and did not trace which NACK the lab's speakers missed.

**Fix.** Each loop keeps its last 2,048 SRTP datagrams from unknown addresses. A check that admits an address hands that address's datagrams to its connection. At first they all counted as repairs, since a round trip on the old address may have ended while they waited. [Now only those that were overtaken do.](muted-strays-go-to-the-quarantine.md)

| weighed | why not |
|---|---|
| Try the keys of each connection with the same IP address | A change of network changes that too, and a stranger could make the loop try many keys. |
| NACK again once the new address is verified | The sender may no longer have the packets, which had already reached us. |

**Cost.** Up to 3 MB for each loop, a copy of each stray datagram, and a scan of 2,048 addresses for each new one. A flood can push a speaker's datagrams out, and they are then lost as before.

**On real processes** `kept` held with 14 rooms. With 30 on overrun cores, where the lab sent 2.2 s late, 21 audio frames were saved nowhere. That run was invalid, and was not traced.

**Tests.** `TestMediaThatComesFromANewPortBeforeItsCheckIsInItsTrack`, and `TestMutedSpeechFromANewPortStaysOffAirIfItsCheckFollowsAnUnmute` for the gate.

**Role.** Relay.
