# A test charged a costly camera for the rest of its room

**Found by** a run of the suite, in which `TestWorkThatHeadersHideIsChargedByItsCPUTime` measured 5.32 s against a limit of 5.20 s. On busy cores it usually measured 5.0 to 5.1 s.

**Cause.** The test timed the whole codec, and allowed 0.6 s for all but the costly camera. That rest is mostly the encoder, which has no budget, and took 1.5 to 1.7 s on a busy host.
The camera itself was well within its budget.

**Fix.** A twin of the room without that camera takes turns with it, and the twin's time is taken off. The limit is now just what the speaker can earn, 4.28 s, where the old one allowed the camera 4.59 s and a frame.
The camera takes 3.3 to 3.5 s. With the job's budget taken out of the product, it took 5.0 s and the test failed.

**What it does not show.** Without the surcharge the camera gets no loan, and takes only 2.4 s. Neither form of the test notices that.

**Role.** Tests.
