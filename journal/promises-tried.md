# Promises that independent tests have tried

Four tests ran real cells after 7a828323: of the core, the clients, the operator's tools, and the changes to powers. The ids are those of the owner's list of promises.
"Broken" says what a test saw. Most of those finds have since been fixed, and have a file in [bugs/](bugs). The rest are [known issues](../docs/known-issues.md).
"Held" often rests on one run, and on a part of the promise. No such test has run since the last fix.

| outcome | count | promises |
|---|---|---|
| broken | 41 | B16, B18, S3, S4, S7, S13, U1, U4, U6, U7, U8, U9, U13, D8, D9, D14, T1, T2, T4, R5, W1, W2, W4, C8, O1, O2, O5, O7, O9, O10, O11, O13, O15, O16, O17, O18, O23, O24, O25, O26, I8 |
| held | 50 | B3, B4, B5, B6, B10, B11, B15, F1, F2, F3, F4, F7, F9, F11, F13, S1, S2, S5, S6, S10, S11, S12, S14, S17, U10, U12, D2, D6, D10, D15, T3, T5, K1, K2, K3, K5, L3, L5, L6, V2, V8, R6, W3, W5, C1, C6, C7, O3, O8, O20 |
| not checked | 91 | B1, B2, B7, B8, B9, B12, B13, B14, B17, B19, F5, F6, F8, F10, F12, F14, S8, S9, S15, S16, U2, U3, U5, U11, D1, D3, D4, D5, D7, D11, D12, D13, D16, T6, K4, K6, L1, L2, L4, L7, V1, V3, V4, V5, V6, V7, R1, R2, R3, R4, R7, C2, C3, C4, C5, C9, C10, A1, A2, A3, A4, A5, A6, E1, E2, E3, E4, E5, E6, G1, G2, G3, G4, G5, O4, O6, O12, O14, O19, O21, O22, I1, I2, I3, I4, I5, I6, I7, I9, I10, I11 |

[known/](known) says what became of each fault that the documents admitted at 7a828323. Rows that it lacks have not been examined.
