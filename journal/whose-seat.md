# Whose seat it is

**The rule.** A seat belongs to the client that has connected. A join in a taken seat gives a client 20 s to connect. The seat is freed when every client that still counts has left. A client that was replaced is refused from then on, whichever relays have died.

## The problem

The ledger gave a seat to the client that joined last, and only the relays knew who had connected. That one cause had three effects.

- **A remount lost the seat.** React's StrictMode joins, leaves, and joins with a new client. If the first client's join arrived second, its leave freed the other's seat. That happened in 6 to 11 of 40 tries.
- **A failed join kept the seat.** The client on air could then not leave, and the seat stayed taken until its timeout ([the report](bugs/a-failed-join-keeps-the-earlier-client-from-leaving.md)).
- **A replaced client could return** if both relays died ([the report](bugs/a-replaced-encoder-came-back.md#when-no-relay-survives)).

## Options

| option | verdict |
|---|---|
| Order a page's joins and leaves in the client | Built too. It mends a remount at any node, even one of format 8, but nothing between two devices. |
| The client reports that it has connected | Other people's clients would not, and a client can die in between. |
| Ask the relays only at a leave | The answer dies with the relays. |
| The node that passes an offer on watches for its handshake | That node can die, and its mirror may not show the contest yet. |
| Ask who is heard, as for WHIP | A client that connects and leaves within one poll is never heard, and its leave would not free the seat. So a relay remembers its last client. |
| The relay waits for the ledger before it switches | The speakers' path waits for nothing. |
| **List a seat's clients in the seats, and have every control node ask the relays while there are several** | Chosen. A leave or a hand-over in such a seat asks too, so its answer does not depend on a poll. |

## Details

- A leave by the connected client, while a later one is connecting, is `unavailable`, since nobody knows its outcome yet. It is recorded, and the cell makes it when the other client gives up or its 20 s are over.
- A client that knows that it never connected says `unconnected` with its leave. Nodes of format 8 refuse that field, which is wanted: they would free the seat of the client on air.
- A later client may have connected to relays that died before anyone asked them. So while all relays are newer than its join, an earlier client's offers wait until its 20 s are over. That replaces a head start of 5 s, and the read of the ledger that each named offer made in a failover with no standby.
- A first version let the connected client switch its devices while a later one was connecting. An encoder turns them on only once, so a `video_off` in that time would have hidden it for good.
- A WHIP session is listed like any client, but the end of the latest session is still judged by who is heard.
- A join with no client's name empties the list, and the last two sessions decide as before.

## Cost

A seat that has had one client costs nothing. A join in a taken seat now writes the seats, and so does the first news of each client's connection. Each control node asks both relays at intervals that grow from 10 to 500 ms, and every 5 s after 40 s. There is one named duration fewer.

## Tests

internal/control/clients_test.go has every order of three leaves, and a client that dies. `TestARemountedSpeakerKeepsTheSeatAndAFailedJoinFreesIt` in e2e holds a join up in a browser.
The expected failure `TestAReplacedClientThatNoRelayRemembersIsRefused` asked a relay alone, which cannot know. It is now a test of control, with a relay that remembers nothing.
