# A guest's toggling erased another guest from the recording

**Found by** a second tester of control.

**How it showed.** While the only mixer was away, one guest talked for 10 s and was kicked. Another muted and unmuted 21 times, within the limits. The recording lacked the first guest's 10.7 s.

**Cause.** A mixer that starts late knows of a spell on air that has ended only by its exit. The seats kept the last 20, whoever's they were, and whether or not the feed had passed them.

**Fix.** Control reads the room's head with each change, and forgets the exits that the saved feed has passed. If 20 others remain, the oldest of the speaker who has the most goes. So one who toggles loses only their own earlier spells.

**What is left.** That speaker does lose them, and so does the first of over 20 who have one exit each. It is part of [a known issue](../../docs/known-issues.md#what-is-said-with-no-mixer-is-only-on-the-rooms-relays).
The other way to bound the exits is to refuse joins and unmutes, which would let a time with no mixer keep speakers from each other.

**Cost.** The head is decoded for each round of a room's changes. Speed was not measured.

**Test.** `TestAGuestsTogglingErasesNobodyElse` in e2e, and `TestARoomForgetsTheExitsThatAreSavedAndThenThoseOfWhoeverHasTheMost` in room.
