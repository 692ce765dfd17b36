# A hand-over, and the tokens that the former host has seen

**The rule.** A token that a host made for another speaker gives no role once that host has lost theirs. A hand-over or a promotion stores, in its own transaction, the secret of the client that has the seat. Only that secret claims a token of its own, at `POST /v1/rooms/ID/claims`. A role for which there is neither a secret nor a token from the operator is refused.

## The problem

An invitation is a bearer token that passes through the host's hands, so after a hand-over to an invitee the former host's copy ended the room. The first answer let "the client in the seat" claim a clean token.
Control worked out who that was at each claim, from the seat's list of clients, from refused joins, and from the makers of the tokens that it had seen in use. Anyone with a copy could write to all three. Independent tests found [three ways back for a former host](bugs/a-former-host-took-the-room-back.md), and [two ways to lock out an honest successor](bugs/a-successor-was-locked-out.md).

## Options

| option | verdict |
|---|---|
| Exchange each invitation at its first use | A host could use it first, keep the result, and hand the guest a link that is dead. Guests also open one invitation on several devices. |
| Give the seated client a clean token at any time | A host could sit down for a moment before the guest comes, and keep a clean token that nobody knows of. |
| Refuse a hand-over to whoever has only a host's invitation | That is every hand-over in the studio. |
| A claim by whoever has the seat at the time of the claim | Built first. Each mended case left the next, since the answer could change after the hand-over. |
| Store every seat's secret whenever a client connects | One more write and a question to the relays for every join, to serve the few rooms that are handed over. |
| Always ask the relays at the hand-over | A program that joins and never connects, or names its client only in the join, could no longer be handed a room. A relay may also still remember the client of an earlier sitting. |
| Trust the record of who has connected | It takes a connection with no name for that of the latest client to join, which can be the host's. |
| **Bind at the hand-over: the client that took the seat if no other has joined there, and otherwise the name that the relays give** | Chosen. The usual hand-over asks nobody, and a refused join can at most make control ask the relays. |

## What follows from it

- **The secret outlasts the seat.** A successor who reloads, leaves or times out can still claim. The studio keeps its last names in the browser's storage, and tries each. One name for all of a browser's tabs would have made them one client to the relays.
- **With no secret, the role is refused.** No service can tell two holders of one token apart before either has used it. That includes a guest who has streamed by RTMP, since the host has seen the stream key too. An encoder counts as no secret, because it cannot claim and the room would have no host.
- **A silent relay makes the change `unavailable`** if a secret is missing that it might know. A first version took silence for no secret, and an independent test had a connected moderator demoted by a pause of the relays.
- **The operator's token is recorded when it is made,** and no longer guessed from its use. An edge marks the token with which it seats an encoder, so that this does not count.
- **A moderator with no secret, whom a host invited, is demoted** in the hand-over's transaction.
- **A host's promotion of their own invitee needs no secret.** Guests are numbered in order, so the number of guests at the last hand-over tells whom a former host may have a token of.
- **A renewed token of a host's invitee counts as the invitation.** It can do no more than that, and expiring it killed the copied links of guests who had stepped out.
- **A plain guest never gets a clean token.** One whose renewed token has expired gets one that names the former host. A first version gave a clean one, so a host could sit in an absent guest's seat and wait for that guest's promotion. The mark is a new field, because the Go package of 0.8.0 gives up if a claim leaves it with a token that names an inviter.
  An independent test found two faults in that. Our own Go package gave up at the new mark too. And the packages of 0.8.0 never claim with such a token, so its holder got no later role. The token now carries its client's secret, and gives a role that is bound to that with no further claim.
- **A relay closes the connections that other clients are still setting up** in a seat whose role is bound, and puts off an offer that a control node has passed by older seats. A host could otherwise get an answer first, and finish the handshake after the hand-over.
- **A stream under a former host's key ends,** since control cannot tell the guest's encoder from the host's.

## Beside nodes of format 9

Such a node drops the secrets whenever it writes the seats, and with them the count of guests. A room that has been handed over and has no count is therefore known to be unbound. Its claims go by the seat as it is then, and an unseated successor may come first, as in that build.
So the new fields need not wait for format 10: losing them gives no worse an answer than never writing them, and a cell of new control nodes is protected before its upgrade is finished.

## What is left

SECURITY.md lists it. The main gap cannot be closed with bearer invitations: a host who takes the guest's seat, in everyone's sight, is that guest.

A program on the packages of 0.8.0 whose plain guest has claimed a token gets a later role only under the same client. Its signaling stream then sends it a clean token, since a retired room has no secrets, and the last host must still get the tracks.

## Cost

A hand-over asks both relays about each seat that has had several clients, or a nameless one with a host's token. The record grows by about 25 bytes for each seated guest. A claim of a role, or the operator's first token for a host's guest, writes the seats once.
A program that handed a room to an unseated guest of the host now gets `not_seated`, and a guest's encoder with the host's key stops at a hand-over.

## Tests

`TestInEveryOrderOfRequestsARoleGoesToTheClientThatHadTheSeatAndToNoOther` in internal/control searches all states that joins, connections, leaves, claims, a reload and the passing of time can reach, for a guest and for a host who replays every token that they have seen. That is 16,197 states with named offers, and 8,158 without.
Its first run found that a leave which was refused as `unauthorized` still recorded the relays' word, so the token is now checked first. e2e/handover_test.go has the studio, the Go speaker and RTMP.
