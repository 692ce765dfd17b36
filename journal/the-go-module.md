# The Go module

**The rule:** three public packages wrap the internal ones, in the same module. Methods are wrapped, and data types are aliases.

All Go code was under `internal/`, so an application could import none of it.

| option | |
|---|---|
| Move `api`, `room` and `speaker` out of `internal/` | It would publish the seats' state machine, the lab's emulated links and the servers' helpers, and freeze them. |
| A second module with its own types | Each type and the client's failover would exist twice. Its `go.mod` would be shorter, but Go compiles only the packages that are imported, and the example's test checks that those have no etcd or gRPC. |
| An alias of the client | `go doc` shows no methods for it, and it has three ways to ask for a token. |
| **Wrap the client, and alias the data** | An alias shows an internal type's other methods and hidden fields too. The docs say which are for applications. |

Tests walk the client's types by reflection, and call every method against the server's list of routes. The first found ten types that had no public name.

## The speaker

Our own speaker already moved between relays, and sent real media for RTMP encoders. One on Pion's `PeerConnection` would have had TCP and TURN, and a second copy of the failover.
So ours got a receiving half, which orders a slot's packets and gives out only frames that can be decoded. Its first version gave every frame to speaker 0, and so would have played one
who was kicked: `rtc` does not parse a CSRC, as a relay needs none. The example did not notice, and the test of failover did.

## The player

gohlslib's client ends at the first failed request, and takes the end of a low-latency feed for an error. A feed's names follow from their numbers, so ours
asks for the next number at whichever edge answers, and reads a playlist only at the start and the end.

## From a Git URL

Go asks `kiteline.dev` where the module is, unless the path ends in `.git`. So an importer replaces the one by the other, and Git's `insteadOf` leads that to any clone.
The test makes its repository from the working tree, since a checkout may be shallow or detached.
