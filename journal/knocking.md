# How soon does a node hear from a ledger that has come back?

**The rule.** A client of the ledger dials a silent member several times a second, and does not wait for TCP to repeat its SYN.

## The problem

A machine that has lost its power, or is cut off, sends no reset. Our client gave such a connection up after a second, and dialled
again. But TCP repeats an unanswered SYN only after another second, so the client could be up to a second late for the member's
return. The first thing that the ledger does then may be to acknowledge a kick, which a relay must act on within 1 s.

We had only suspected this, from one breach that was never explained (zombies.yaml, seed 402, in
[the corrections](corrections-to-the-lab.md)). A test now drops all that is sent to a real member for a while, writes a key the moment
that ends, and times a mirror:

| outage, ms | 800 | 1,070 | 1,340 | 1,610 | 1,880 |
|---|---|---|---|---|---|
| late before, ms | 470 | 134 | **877** | 601 | 430 |
| late now, ms | 189 | 234 | 172 | 97 | 232 |

That confirms the fault. It does not prove that it was behind that breach, whose run we cannot repeat to the millisecond.
That seed passed again with this change (ad7f401). Its longest gap between speakers, in the outage, was 5.2 s; earlier runs had up to 4.7.

## Options

| | |
|---|---|
| Dial again sooner | It ends the calls under way, and adds handshakes, just when a member is slow because it is busy. |
| `TCP_USER_TIMEOUT` | It ends the old connection sooner, but the new one waits as long. On a lossy link it would end good ones. |
| **Knock** | After two probes have failed, open bare connections to the port, each given 200 ms, until one is taken. If the first was, the machine is there and the member only slow, and nothing changes. Otherwise dial anew at once. |

A knock costs a SYN, and a dead member gets five or ten a second from each node.
