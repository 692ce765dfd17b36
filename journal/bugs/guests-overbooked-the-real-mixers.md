# Guests overbooked the mixers that have the real engine

**Found by** a tester of control.

**How it showed.** With the engine on two mixers of six, 21 guests were admitted to three rooms, and one mixer was booked to 172% of its cores.

**Cause.** The engine's limit was checked for new rooms only.

**Fix.** A real room's guests are checked against it too, with the guests' margin.

**Cost.** Those guests are now refused.

**Test.** `TestGuestsDoNotOverbookTheMixersThatHaveTheRealEngine`.

**Role.** Control.
