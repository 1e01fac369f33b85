# Results of exited clients, and commands that apply late

## Exited clients locked their key out

Only a session's next command acknowledges its results, so a client that exits leaves its last ones until the session expires. With clients of 2,000
commands each, level 1 rejects the 101st client and gives the 114th no result.

| option | verdict |
| --- | --- |
| `Close` sends an acknowledgement | No. It adds a commit to every CLI call, and does nothing for a crashed or old client. |
| A shorter lifetime for results | No. It moves the threshold, and shortens `command status` for everyone. |
| Evict by session expiry, which needs no index | No. It takes the fresh results of a long-lived session first. |
| Scan, and evict half at once | No. About 50,000 deletions would delay one block. |
| Evict each key's oldest results, through an index | Chosen. It costs one more tree write for each stored and each deleted result. |

Session records stay, because they prevent replay. At 256 bytes, a key may have 131,072 unexpired ones. The pool drops a receipt when the state
evicts its result; the quota had been the only bound on receipts.

Past the hard limit a command gets no result, so no rejection can name the limit. The manager instead tells that key's streams that it is not ready,
and why, which old clients print too. The first version left the summary "0 of 4 managers are ready", which is untrue. The client now reports
a limit that two managers name.

## A command could apply long after its deadline

Cluster time stands still in an outage, and the first block after it need not hold two fresh clock reports.

| option | verdict |
| --- | --- |
| Make such a block invalid | No. Validity cannot depend on a clock. |
| Withhold the vote by the local clock | Not built. It would stop a faulty leader, but not a block that was voted for before the outage, and it puts clocks into consensus. |
| An honest leader holds the command until cluster time has passed its deadline | Chosen. A manager subtracts its own clock's known lead, so that skew does not make it censor. |

The deadline is therefore still no strict bound, and `CancelCommand` settles what is left. Consuming the sequence number with a rival command would
need the session, which an exited CLI has lost. A cancellation names only the command ID, and is a row that rejects the command on arrival.
