# A hand-over, and the tokens that the former host has seen

**The rule.** A token that a host made for another speaker gives no role once that host has lost theirs. The client that has the speaker's seat then claims a token of its own, at `POST /v1/rooms/ID/claims`. Nobody else can.

## The problem

Two faults pulled in opposite directions.

- An invitation is a bearer token that passes through the host's hands. After a hand-over to an invitee, the former host's copy ended the room.
- A token that the host had renewed, as "Copy their link" does, expired with the role. So whoever had come by such a link was thrown out, even the new host, and nobody was left to moderate or to end the show.

## Options

| option | verdict |
|---|---|
| Exchange each invitation at its first use | A host could use it first, keep the result, and hand the guest a link that is dead. Guests also open one invitation on several devices. |
| Give the seated client a clean token at any time | A host could sit down for a moment before the guest comes, and keep a clean token that nobody knows of. |
| Send the clean token by signaling, on a stream that names its client | Nodes of format 8 refuse an unknown parameter for good, so a new page could not follow a room through them. A stream also cannot record that the token was taken. |
| Refuse a hand-over to whoever has only a host's invitation | That is every hand-over in the studio. |
| **A claim by the seat's client, only after the maker has lost the role** | Chosen. A client's name is random and is never shown to others, so it proves who sat there when the role came. A node of format 8 answers the route with a plain 404, which clients take for a node that is down. |

## What follows from it

- **An invitation stays good for a plain guest,** and is not exchanged for one. Otherwise a former host could take a clean token from a guest who has yet to come, and wait for a promotion.
- **While its speaker has a role,** the invitation still follows the room, and serves the client that is in the seat. It cannot take that seat over. So a client that never claims, such as a package of 0.7.0 or a WHIP encoder, stays on air.
- **The claim goes to the client that has connected** ([whose seat it is](whose-seat.md)). A host who joins in the successor's seat just before the hand-over gets nothing, unless they connect, and the successor is then told `replaced`.
- **A successor with no seat** gets the role by taking one, with the invitation or with a token that the host renewed. The room lists the invitations that nobody has claimed, so that a copy cannot do the same after the successor has left.
- **A moderator with no seat, whom a host invited, is demoted** in the hand-over's transaction. Such a moderator cannot be told from a link that the host has kept. Leaving them listed but powerless would have shown a wrong state.

## What is left

A host who hands over to an invitee with no seat can take that seat first, and so hands over to themselves, in everyone's sight. No service can tell two holders of one secret apart before either has used it. An invitation from the operator has no such gap.

An independent check found the same for a successor whose join named no client. The copy can then leave the seat, take it under a name, and claim. Such a successor and the copy send the same requests, so refusing them would leave the room with no host. The studio and both packages name their clients.

Invitations name their maker only once the cell has format 9, since an older node would drop the list of unclaimed ones. Those made earlier give roles as before, for the day that they last. Claims for renewed tokens need no new record, and work during the upgrade.

## Cost

One request for each seated guest with a host's token, at each hand-over or promotion. A claim that succeeds writes the seats once. The list has about four bytes for each unclaimed invitation.

A program that gave a host's invitation a role, and went on with the same token, now gets `unauthorized`. The changelog has the step.

## Tests

`TestAFormerHostHasNoPowerThroughATokenThatTheyMade` in internal/control tries five ways to get a token, with a hand-over and with a promotion. `TestAHandOverInTheStudioKeepsEverySeatAndSaysWhatStops` in e2e does it in three browsers.
