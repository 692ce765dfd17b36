# The 65th invitation silently revoked an earlier one

**Found by** a tester of control.

**How it showed.** In a call-in show with 63 callers, a co-host who had stepped out got 403 `not_invited`. Nobody had kicked them, and no
event said so.

**Cause.** The seats kept 64 invitations, and dropped the oldest that had no seat.

**Fix.** No invitation lapses. A room holds 1,000, and one more is refused as `full`, with the advice to kick guests who will not come back.
`TestInvitationsLapseButNeverASeatedGuests` demanded the lapse. Its replacement demands the bound, and that none lapses.

**Cost.** The seats grow by up to 5 bytes for each invitation. A show with over 1,000 guests must kick some.

**Test.** `TestAnInvitationStandsUntilAKick` in e2e, and `TestInvitationsAreBoundedAndNoneLapses`.

**Role.** Control.
