# A broken pipe was logged as a panic

**Found by** reading a control node's log after a test.

**How it showed.** The HTTP server logged a recovered panic, with its stack. Nothing else was harmed.

**Cause.** huma panics if it cannot write an answer, unless the request's context was cancelled. A context whose deadline had passed first does not count as cancelled.

**Fix.** Our JSON format reports only a value that cannot be encoded.

**Test.** `TestAnAnswerToAClientThatHasGoneCausesNoPanic` in internal/control.

**Role.** Control.
