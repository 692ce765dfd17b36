# Checks of 9f594bdf

These ran once each, on 32 cores.

| check | outcome |
|---|---|
| `make test`, in a fresh clone | 33 minutes. Lint and the packages passed, and 432 of 433 end-to-end tests. [The other](../bugs/an-end-just-after-a-relays-death.md) failed by chance. |
| The owner's 73 scripts of bugs | None showed its bug. |
