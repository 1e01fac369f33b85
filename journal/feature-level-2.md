# Keeping level 1 exact, and every level deterministic

## Problem

Two reproductions showed that the state hash depended on the build.

- One rejected service name with U+1FAE9 stopped a cluster of Go 1.26 and Go 1.27 builds. The rejection's message is hashed, it used `%q`, and
  only the newer Unicode tables call that character printable. Placement used `strings.ToLower` in the same way.
- The compiled schema decided which fields were unknown. A release that added a field therefore accepted a command that the old one rejected,
  at the same level, and no test failed.

## Text

| option | verdict |
| --- | --- |
| ASCII-only quoting and folding from level 2 on | No. Level 1 must still equal Go 1.26 under any toolchain, so the tables are needed anyway, and every validation function would need the level. |
| Intersect the toolchain's tables with the characters assigned in Unicode 15 | No. It relies on no existing character changing its category or gaining a case partner. |
| Freeze the tables | Chosen, for both levels. A digest over all 1,114,112 code points equals that of Go 1.26. |

The first mechanical change replaced every `fmt.Errorf` and `fmt.Sprintf`, about 120 calls. It was cut back to those with `%q`, because a check
with type information can tell them apart. That check allows a list of library symbols, since a list of forbidden ones misses the next import.
Listing the imports also turned up `net.SplitHostPort` and `time.Duration.String` in hashed decisions and messages. Its first run reported 14 places,
none of which reached a hash differently: calls on constants, `%+q`, sorts by a total order, and a file that the state machine does not call.

## Schema

| option | verdict |
| --- | --- |
| A level option on each new field | No. Forgetting it is the original fault. |
| A second copy of the generated code | No. It is tens of thousands of lines, and needs a conversion. |
| Decode at the active level | No. The pool decodes a command once, and may hold it while the level rises. |
| A pinned text schema, with decodability decided by level 1 alone | Chosen. |

A command with only level-1 fields is walked once, as before. One with a later field is walked twice. If that field's bytes do not fit its type, the
command still decodes and is rejected at execution, because the old release accepts it into a block.

New enum values could not be made automatic in the same way: the old message, and its precedence among other errors, come from deep inside
validation. A test forbids new values in the enums that commands already carry.

## Evidence

The golden history has four services without update policies, so it could not guard a rewrite of the orchestrator. The differential test compiles one replay program
against both source trees. Its histories covered 90% of the statements of `fleet` when it was written. 150 histories of 600 blocks matched the
previous release, and 150 more matched under each of `GOARCH=386` and Go 1.27.3. As a control, the previous release built with Go 1.27.3 failed all of 12 histories,
and the source check reports 45 places in it.

A restore keeps the level of its backup. Starting at the newest level would save one command, but would change the behavior of workers that were
never upgraded, in the middle of a recovery.

## Fuzzing

23 targets ran for 10 minutes each on one core of a shared machine, and found nothing. They made from 126,000 executions (the task ledger, which
syncs files) to 6.8 million (the JSON form). A snapshot is fuzzed for decoding only: its digest is verified before any block executes on it.

Fixtures with random keys differ between the fuzzer's processes, so a valid seed would be invalid in the worker. Those targets mutate an XOR mask instead.
Some runs ended after their full time with "context deadline exceeded" and no input. `scripts/fuzz` does not count that as a failure.

## Refusing a rolling upgrade from level 1

Level 3 dropped the sequential views and the frame format of 0.1.0, and nothing said so at run time. The first upgraded manager migrated its files,
could reach no peer, and could not go back. The second one stopped the cluster.

| option | verdict |
| --- | --- |
| Refuse every start at level 1 without a flag | No. The supported upgrade of all four would need the flag, and a script would pass it in a rolling upgrade too. |
| Refuse if the manager's own state has level 1 and a peer is older | No. One faulty peer could keep a manager from starting, and a wiped manager starts from the genesis, whose level may be 1 for good. |
| Probe the peers, and refuse if two are older and the cluster is at level 1 | Chosen. The probe is a handshake with frame format 1, which both releases accept and authenticate. |

The files of 0.1.0 prove the level, so that refusal precedes the migration. With other files the manager first catches up, and 0.2.0 opens what it
writes meanwhile. An operator who ignores the error and continues has upgraded all four together once the third starts. The first run of the test
showed that the error's advice was incomplete: workers of 0.1.0 must reach 0.2.0 too, or they lose each upgraded manager.

## The level-1 checks outside the state machine

Fourteen places outside `internal/state` knew of level 1. None of them serves a program of 0.1.0 any more. They serve its files, or a cluster between
its upgrade and the raise of the level, where removing one would give a wrong answer or change which blocks get a snapshot.

| place | before | after |
| --- | ---: | --- |
| Calls into `level1.go` from consensus and the replica | 7 | 7 |
| The client's check of event filters | 1 | 1, moved to `client/level1.go` |
| The dashboard's copy of that check | 1 | Deleted, since the dashboard shows the client's rejection. |
| One condition each: the replay weight, a report's conditions, `operator self`, the past tasks, the wait for a job | 5 | 5. A function for each would be longer than the condition. |
