# Command signatures: single or batch verification

## Problem

Every manager verifies one Ed25519 signature for each command. At 15,000 commands/s that was 27% of its CPU profile.
`certificate.Batch` existed, but the manager verified singly.

All figures are from a 32-core AMD EPYC virtual machine that other jobs shared (load average 100 to 140).

## Cost of a signature

CPU time in us for each signature, with a precomputed key and 200-byte messages, in three alternating runs of
`go test ./certificate -run '^$' -bench Verify -cpu 1`. The forged signature is the last one.

| signatures | single | batch | single, one forged | batch, one forged |
| ---: | --- | --- | --- | --- |
| 1 | 30, 37, 42 | 46, 57, 62 | 31, 29, 28 | 77, 72, 73 |
| 2 | 29, 37, 40 | 29, 39, 42 | 32, 30, 30 | 61, 55, 52 |
| 3 | 29, 37, 41 | 25, 33, 35 | 34, 29, 26 | 50, 52, 45 |
| 4 | 30, 38, 31 | 23, 29, 22 | 29, 32, 28 | 49, 54, 49 |
| 8 | 29, 30, 30 | 18, 19, 19 | 34, 29, 30 | 50, 47, 48 |
| 16 | 27, 29, 28 | 16, 20, 17 | 31, 29, 27 | 43, 40, 40 |
| 32 | 27, 35, 30 | 14, 19, 16 | 28, 27, 30 | 39, 39, 42 |
| 64 | 30, 36, 29 | 16, 19, 16 | 33, 31, 32 | 50, 46, 45 |
| 128 | 30, 35, 31 | 17, 16, 15 | 35, 32, 33 | 49, 44, 44 |
| 256 | 33, 34, 32 | 14, 15, 14 | 36, 32, 33 | 45, 42, 43 |

A batch loses at one signature, ties at two, and halves the cost from 32 on. It allocates about 3.4 KB for each signature
at sizes 4 to 64, against 0.3 KB. A failed batch is verified again singly, so one forgery makes a large batch cost about
1.4 times as much as single verification. The existing rate limits on clients and peers bound that.

## End to end

`quorate-lab generate --rate 15000 --mix scale=1 --duration 10s`, run with `--no-delay`. All four managers verify every
command, so each run gave the variants to different managers, and the next run rotated them. That exposes all variants to
the same load. The figures are cores for each manager.

| run | applied/s | single (two managers) | always a batch | a batch from 3 |
| --- | ---: | --- | ---: | ---: |
| 1 | 14,840 | 2.46, 2.43 | 2.53 | 2.42 |
| 2 | 14,452 | 2.14, 2.22 | 2.28 | 2.19 |
| 3 | 13,459 | 2.02, 1.89 | 2.13 | 2.06 |
| run 1, verification alone (profile) | | 0.66, 0.68 | 0.74 | 0.58 |

The busy machine did not sustain the offered rate in any run. Always batching was the worst in each. Batching from 3 saved
13% of the verification time in the profile, which is less than the noise in the totals.

**Wrong guess:** that a high rate means large batches. A batch is one client message, and a client sends as soon as it has
signed. In the three runs, 58 to 64% of the commands arrived alone, 21 to 24% in twos or threes, and 15 to 20% in larger
messages.

## Decision

Three or more signatures are verified as a batch, and fewer singly (`minBatchSignatures`). No gain is shown for ordinary
traffic as a whole. The batch stays for the large groups: a bulk client, forwarded commands, and a block whose commands are
not in the pool, which delays the vote.

Both paths use ZIP 215, so their verdicts are identical. `TestAllVerifiersAgreeOnSmallOrderAndNonCanonicalSignatures`
checks that on the edge cases, and `TestForgedCommandIsFoundAtEveryIndexOfEveryBatchSize` on both sides of the threshold.

**Not built:** a queue that batches across streams. It could save at most half of the verification time, 0.3 core at
15,000 commands/s and 0.01 core at peak load. It would add a wait to every command, and let one operator's forgery slow
the commands of others.
