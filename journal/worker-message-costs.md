# What a manager's messages cost a worker

## Problem

Only deltas and probes were rate-limited, because only they are much smaller than their work. A faulty manager could send old whole orders as fast as its link
allowed. I then asked of every field of `WorkerResponse` what it costs the worker, by reading the code:

| message | cost without a limit | now |
| --- | --- | --- |
| An old whole order | Decoding 1 MiB, hashing 16 MiB of specs, and a reconciliation pass if a spec is missing | Charged 32 times its size |
| An old order as a delta | 100 bytes rebuilt 1 MiB, eight times a second | The same |
| An assignment of empty tasks | Half a million structs, because the nested bytes escaped the count of fields | At most 65,536 fields |
| A pushed share that is empty | It did not count as that manager's share, so each one hashed the secret again | Ignored |
| A repeated log request | A reply of 256 KiB, 50 times a second, for the 10 minutes of a grant | 2 MiB a second |
| Heartbeat replies and secret replies that nobody requested | Decoding | Charged their size and 8 KiB |
| A reconnection | New limiters, each with a full burst | The limiters belong to the manager's index |

## Why a factor, and not a lower rate

Three of the four copies of each honest order are old on arrival, so a low rate for old orders would stall honest streams in a busy cluster. Each accepted change instead gives every
manager credit for one copy, and only the others pay the factor. A faulty manager cannot create credit, because that needs a certificate.

A log request is not signed by its reader, so a relaying manager can still repeat it within the limit. Signing it would break the clients of the first release.
