# How far behind do viewers play?

Trade-off 13. The multivariant playlist starts each player 2.5 s behind the present, and the hold-back stays at 2.2 s.
