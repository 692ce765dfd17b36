# An unmute restarted a seat's timeout, and a repeated one interrupted a speaker backstage

**Found by** reading. The second is from an independent review of the design.

**How it showed.** A speaker who had vanished kept their seat for a minute after each unmute or move to or from backstage. And an unmute of someone who was not muted, and was backstage or rehearsing, made the relays end their streams.

**Cause.** The timeout told a seat's occupants apart by `Since`, which those changes set too. The unmute set it for anyone who was not on air, where it meant anyone who was muted.

**Fix.** The timeout goes by the version of the join, and only an unmute that lifts a mute sets `Since`.

**Cost.** None.

**Test.** `TestNoChangeButAJoinRestartsASeatsTimeout` in presence, and `TestARepeatedUnmuteInterruptsNobodyBackstage` in room.

**Role.** Control.
