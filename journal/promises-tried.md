# Promises that independent tests have tried

Four tests ran real cells after 7a828323: of the core, the clients, the operator's tools, and the changes to powers. Three later ones ran a358c6e7: of cells, regions and losses of power, of connectors, and of webhooks and runbooks.
Three more ran 0dc617b3: of the core on bad links and in long shows, of browsers, pictures and restreams, and of interrupted commands, bad disks and mixed builds.
The latest three ran d4ab82c9: of the core, of players, tokens and TLS, and of backups and recoveries. Others then tried the fixes.
The ids are those of the owner's list of promises. "Broken" says what a test saw. Most of those finds have since been fixed, and have a file in [bugs/](bugs). The rest are [known issues](../docs/known-issues.md).
"Held" often rests on one run, and on a part of the promise.

| outcome | count | promises |
|---|---|---|
| broken in the latest tests | 30 | B3, B8, B9, B10, F3, F4, S2, U6, U8, D8, D9, D15, T1, T2, T3, T4, T5, K1, L2, V1, R6, C1, C4, C7, E1, O4, O7, O8, O9, O26 |
| broken in an earlier test, and held when last tried | 29 | B7, B16, B17, B18, F7, S3, S4, S6, S7, S13, U4, U7, U9, L4, V8, R1, R2, W1, W2, O1, O5, O10, O11, O15, O16, O18, O22, O24, I8 |
| broken in an earlier test, and not tried again | 29 | B12, B19, F14, U1, U13, D3, D12, D13, D14, T6, K6, L3, V3, V7, R3, R5, W3, W4, C8, C9, G3, O2, O13, O14, O17, O20, O21, O23, O25 |
| held whenever it was tried | 86 | B4, B5, B6, B11, B13, B15, F1, F2, F5, F6, F8, F9, F10, F11, F12, F13, S1, S5, S8, S9, S10, S11, S12, S14, S15, S17, U2, U3, U5, U10, U11, U12, D1, D2, D4, D5, D6, D10, D11, D16, K2, K3, K4, K5, L1, L5, L6, L7, V2, V4, V5, V6, R4, R7, W5, C2, C3, C5, C6, C10, A1, A4, A6, E2, E3, E4, E5, E6, G1, G2, G4, G5, O3, O6, O12, O19, I1, I2, I3, I4, I5, I6, I7, I9, I10, I11 |
| not checked, or only far below its scale | 8 | B1, B2, B14, S16, D7, A2, A3, A5 |

[Another table](admitted-faults.md) says what became of each fault that the documents admitted at 7a828323.
