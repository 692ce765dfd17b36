# When a relay dies: a warm standby, not a paced reconnect

**The rule.** Each speaker holds an idle connection to a second relay, and moves there after 300 ms of silence.

**The problem.** A relay's death silences its rooms. The speakers need another relay within the 3 s that a failover
excuses, and our target is a gap of 800 ms.

**The two designs.** With a *warm standby* each speaker holds an idle connection to a second relay, and moves after
300 ms of silence. With a *paced reconnect* (commit `d767ec4`) it holds one connection, waits for signaling to name a new
primary, and offers within 300 ms, at a random moment. The rest is the same, so even there the next relay already knows
the room, and the mixer already listens to it: this is reconnecting at its best.

[`scenarios/extra/standby.yaml`](../scenarios/extra/standby.yaml): 40 rooms and 232 speakers on links of 40-60 ms with 2%
loss. One run each.

| | warm standby | paced reconnect |
|---|---|---|
| a relay dies: longest gap between speakers | 818 ms | 2,838 ms |
| and the viewers' hold | 534 ms | 1,800 ms |
| a relay and the control leader die: gap | 751 ms | 3,972 ms |
| and the hold | 533 ms | 2,200 ms |
| signaling requests after the first death, for 232 speakers | 380 | 295 |
| relays' cores, and memory | 0.49, 362 MB | 0.46, 323 MB |
| verdict | passed | broke `speaker_delay` and `mix_complete` |

**Why.** A reconnect is a chain: control must notice (0.9 s), commit and signal; then come the pacing, the offer, a
check and two round trips of DTLS (measured at the median, on links with 5% loss: 217, 107 and 231 ms). Each link of the chain
can be slow, and the first depends on a control plane that may be electing. The warm speaker depends on nobody, and
makes its new standby later, off the path. It pays with a second socket, a second handshake and a check every 2.5 s.
We did not run the reconnect with a storm of 12,000 speakers: it had already lost with 232.

## What the move needed, beyond the timeout

- **Only SRTP and SRTCP count as a sign of life**, not answers to checks. A relay that answers but does not deliver to us
  is as good as dead.
- **Don't go back to a relay that has not been heard since.** Otherwise an outage of the speaker's own link makes it swing
  every 300 ms, with a keyframe each time.
- **The wait includes a round trip after a move**, or a speaker on a 900 ms link never stays anywhere.
- **Pacing must yield to need.** New standbys are offered to over 1.5 s. We saw gaps of 3.6 s when the primary died
  soon after a change of standby, and put them down to that. A speaker with nowhere to send then waited a fifth as long. [Turns](cold-failover.md) have since replaced both waits.

## A standby is not spare while speakers are on it

Speakers move without telling anyone, so the rest of the cell can be wrong about where they are. Two of the last runs failed on that,
both while rooms were being rebalanced. We found the causes by reading the logs and the code, not by reproducing them.

- **failover.yaml, seed 302.** A room lost a second of its feed when its mixer died. The successor did not wait for the standby's replay,
  since every part was overdue and the standby had delivered nothing yet; but its speakers had not left it. It now waits (06ae4e5). And a
  relay that was primary is kept for 8 s, not 2, since only it holds those seconds.
- **zombies.yaml, seed 402.** With the primary cut from the speakers, control replaced the standby for the sake of balance, and they had
  nowhere to go. A relay's beat now says when it shelters a room, and it is then left alone (bbbbd61).
