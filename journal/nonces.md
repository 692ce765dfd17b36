# One packet for each SRTP nonce

**The rule.** The cipher keeps 31 bits of the tag of each recent packet of each SSRC. It gives out no packet whose tag differs from the one that it has for that index, nor one whose index it has forgotten.

## The problem

A retransmission without RTX has the nonce of its original, and is rebuilt from a slot's record. A design review found two ways in which that record could be wrong: [audio that lapped its ring](bugs/a-stall-made-the-relay-reuse-a-nonce.md), and [a ring of video that grew](bugs/a-filled-hole-could-reuse-a-nonce.md). Under GCM, an observer of both packets can recover the authentication key.
Both were mended, but the rule still rested on every caller.

## Options

| option | verdict |
|---|---|
| Keep the sealed datagrams | A second of video for each slot is a copy of every packet for every listener. |
| Have the caller present the first tag, from its record | Sound even if the record is wrong, and it touches no new memory. But the first packets of a slot may be retransmitted before they are sent, and every other caller would need a record too. |
| 16 bits of each tag | Half the memory, but a bug that a guest can trigger at will would get through once in 65,536 tries. |
| **A ring of 31-bit marks for each SSRC, in the cipher** | Chosen. The tag is computed in any case, and callers only say how far back they may go. |

A refusal is counted, logged and alerted on. The relay's package tests check the count, and the end-to-end tests and scenarios search the nodes' logs, since a metric dies with a node that is killed.
The cipher also stops sealing RTCP when its 31-bit index is used up, where it wrapped.

## What the guard found

A run of the relay's tests with every refusal printed showed 744 audio packets that were over 64 numbers behind their slot's newest. They were late packets of a stream that the speaker had left, and retransmissions from stale records. The slot now leaves those out itself, so that they take no transport-wide number.
It also showed that two tests' speakers reuse indexes on purpose, so test speakers seal without the guard.

## Cost

These are four alternating runs on one core of a busy machine, of the same code with and without the call of the guard.

| benchmark | without | with |
|---|---|---|
| `BenchmarkSeal/ours`, ns a packet | 404, 302, 305, 354 | 406, 329, 372, 343 |
| `BenchmarkLoop/app/loss=0.05/spread=900/load=0.6`, ns a packet | 3,421, 2,991, 2,388, 2,602 | 3,442, 2,607, 2,989, 2,941 |
| the same, MB allocated for 120 rooms | 354.3 | 360.7 |

Sealing takes about 20 ns more, which is under 1% of the loop's time for a packet. The loop's own means differ by 5%, but its runs differ by up to 40%, so they neither confirm that nor show more. The memory is 54 KB a room, or 9 KB a speaker.
