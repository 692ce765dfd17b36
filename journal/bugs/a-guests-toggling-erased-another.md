# A guest's toggling erased another guest from the recording

**Found by** a second tester of control.

**How it showed.** While the only mixer was away, one guest talked for 10 s and was kicked. Another muted and unmuted 21 times, within the limits. The recording lacked the first guest's 10.7 s.

**Cause.** A mixer that starts late knows of a spell on air that has ended only by its exit. The seats kept the last 20, whoever's they were, and whether or not the feed had passed them.

**Fix.** Control reads the room's head with each change, and forgets the exits that the saved feed has passed. It forgets no other. The seats have room for 200, and 50 of one speaker's, and beyond that a join or an unmute is `unavailable`.
A first fix kept 20, and dropped the oldest of the speaker who had the most. That speaker lost their earliest spells.

**Cost.** In a long time with no mixer or no stores, a speaker who has gone off the air 50 times stays off until the feed has caught up, as does everyone who is off after about 190 exits. The seats may then take 30 KB more.
The head is decoded for each round of a room's changes. Speed was not measured.

**Test.** `TestAGuestsTogglingErasesNobodyElse` in e2e, `TestASuccessorMixesTheFirstOfOverTwentyIntervals` in the mixer, and `TestARoomForgetsOnlyTheRevocationsThatAreSaved` in room.

**Role.** Mixer.
