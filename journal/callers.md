# Who is a caller, when a whole audience shares one token?

**The rule.** Rate limits, idempotency keys, remembered answers and places among the asks all belong to one caller: the operator, the host,
one guest, one viewer whom the application has named, or else one network address. No budget is shared between callers of different trust,
and a change that takes someone off the air is never refused for lack of one.

## The problem

All of these were keyed by the speaker's number, which is 0 for every viewer and 1 for both the host and the operator. Against real processes:

- Six askers who kept trying to join used up the 384 answers that guests shared, and a seated guest could not mute or leave.
- One viewer's flood got every other viewer `rate_limited`, and could hold all 16 places in the queue.
- A viewer who sent another's key got her token. The operator got the answer to the host's key, and shared the host's budget.
- Any guest's token could ask, and so get a new one that outlived a kick.

## What tells viewers apart

None of the options that lost was built.

| | why not, or what it costs |
|---|---|
| A cookie or an id that the client makes up | An attacker makes up a new one for each request. |
| The address alone, one ask each | A NAT, or a proxy that nobody configured, would leave one place for everyone behind it. |
| Require a token for each viewer | The studio's link for viewers has no application behind it. |
| **The application's id if there is one, and otherwise the address, with half the queue** | Viewers at one address can still crowd each other. |

A ninth ask from an address replaces one of its own, rather than being refused, since a refusal would let the first viewer behind a NAT
lock out the rest. It replaces the middle one. Replacing the oldest would let a flood push out those who came before it, and replacing
the newest would show the host an honest latecomer for only two seconds.

The displaced asker leaves in an ordinary `leave` event. Clients rebuild the queue from events, and are never told who shares an address.

Someone at the same address with the same key and the same name cannot be told from a retry. At first we replayed such an ask until its
guest had a seat, which still gave the token to a neighbour behind the same NAT who had seen or guessed the key. Now an ask with the plain
audience token carries a random `secret` in its body, and is replayed only with that. Without one it is never replayed, and a retry asks anew.

## Room ids and the secret

A room's id is an HMAC of its idempotency key, and the HMAC's key was derived from the secret, so a rotation changed it. Trying each line
of the secret would work only until `drop`. The HMAC's key is now saved in the ledger once, starting from the value that it had, so ids from before stay good.
