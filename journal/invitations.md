# Who remembers the guests that have no seat?

**The rule in force.** The service does. `GET /v1/rooms/ID/invitations` lists each invitation with the last name that its guest had, and a kick withdraws one.
Names are kept in the room's list of participants, which lasts as long as the recording. A page keeps none for itself.

## The problem

A guest who left before a kick was nowhere on the host's page, and could return straight on air. The seats list such a guest only by number. The studio kept the names that it had
seen in the tab's storage, so a new tab, another device or a new host had "Guest 3" for a moderator, a track or an invitation. It also offered "Make host" on an encoder's tile,
since nothing said which seats were encoders'.

## The options

| for the names | for | against |
|---|---|---|
| The browser's lasting storage | No change of the service. | Another device and a new host still have none, and guests' names stay on a shared computer. |
| In the room's record | Signaling would carry them. | That record is rewritten at each change and sent to the relays and the mixer, and 1,000 names are up to 160 KB. |
| **In the list of participants** | It is saved with the recording already, so tracks get names too. | One more key in the transaction of a join or a rename that has a name. A recovery lacks the names. |

An asker's name is kept only once they are accepted, since anyone can ask. A ban has its user's name in the detail that it writes anyway, because most users who are banned were only asking.

| for the encoders | for | against |
|---|---|---|
| A field of the seat | Signaling would carry it. | An encoder takes a seat over with no event, so the field would be wrong in both directions. |
| A new field of the join | Explicit. | A node of format 8 refuses unknown fields, so encoders could not join during an upgrade. |
| **The encoder's session, beside the seat's last one** | It is right after any takeover. The RTMP ingest marks itself by the beginning of its client's name. | The studio must ask, which it does when the guests change and when a speaker's dialog opens. |

The service does not refuse a hand-over to such a seat. A guest may send from OBS and run the show from a page with the same token.

An older node skips all three new fields, and at worst drops a name, so none waits for a format. None of the options that lost was built.

## The way back to a show

A host who closes the tab has lost their token, which was only in its link. The browser now keeps the ids of the last five shows that it has started, and no token.
The operator's link then makes the host's token again.
