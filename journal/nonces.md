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

By calculation, each SSRC that a connection sends on takes 292 bytes, and a slot's video 4 more for each record beyond 64. That is about 6 KB for a browser that listens to five others.
