# Promises that independent tests have tried

Four tests ran real cells after 7a828323: of the core, the clients, the operator's tools, and the changes to powers. Three later ones ran a358c6e7: of cells, regions and losses of power, of connectors, and of webhooks and runbooks.
The ids are those of the owner's list of promises. "Broken" says what a test saw. Most of those finds have since been fixed, and have a file in [bugs/](bugs). The rest are [known issues](../docs/known-issues.md).
"Held" often rests on one run, and on a part of the promise.

| outcome | count | promises |
|---|---|---|
| broken in the later tests | 25 | B9, S2, S4, S7, D8, D15, T2, T3, T6, V3, V7, R6, W1, W3, C1, C4, C7, G3, O1, O8, O9, O17, O20, O21, O26 |
| broken in the earlier tests, and held in the later | 17 | B18, S3, S13, U7, U9, D9, T1, T4, W2, O5, O7, O10, O11, O13, O15, O18, I8 |
| broken in the earlier tests, and not tried again | 15 | B16, U1, U4, U6, U8, U13, D14, R5, W4, C8, O2, O16, O23, O24, O25 |
| held whenever it was tried | 68 | B3, B4, B5, B6, B10, B11, B15, F1, F2, F3, F4, F7, F9, F10, F11, F12, F13, S1, S5, S6, S10, S11, S12, S14, S17, U10, U11, U12, D1, D2, D6, D10, D16, T5, K1, K2, K3, K5, L3, L5, L6, V2, V4, V8, R1, R2, R3, R4, R7, W5, C2, C6, C9, C10, A1, E1, E2, E3, E4, G1, G4, G5, O3, O19, I2, I3, I4, I7 |
| not checked | 57 | B1, B2, B7, B8, B12, B13, B14, B17, B19, F5, F6, F8, F14, S8, S9, S15, S16, U2, U3, U5, D3, D4, D5, D7, D11, D12, D13, K4, K6, L1, L2, L4, L7, V1, V5, V6, C3, C5, A2, A3, A4, A5, A6, E5, E6, G2, O4, O6, O12, O14, O22, I1, I5, I6, I9, I10, I11 |

[Another table](admitted-faults.md) says what became of each fault that the documents admitted at 7a828323.
