# A rotation of the secret took every speaker off the air

**Found by** a tester of the clients and the runbooks.

**How it showed.** The three steps were followed during a show. After `drop`, each browser was refused as forged, closed its connections, and could not come back.

**Cause.** Signaling renewed a seated speaker's token only by its age, so it was still under the old secret.

**Fix.** A stream whose token is not under the secret that its node signs with renews it at once. Every stream is opened again while the control nodes restart for `use`.
Tokens that follow no stream cannot be reached, and the runbook now says when they have run out.

**Cost.** A token is parsed once more for each stream.

**Test.** e2e `TestASeatedSpeakerOutlivesARotationOfTheSecret`.

**Role.** Operation.
