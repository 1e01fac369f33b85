# CLIENT-18: one manager made a log follower lose lines, and one worker withheld the others' logs

Found by an independent tester of the guards (a model). With a manager that delayed each relayed reply by 2.8 s, a follower got about 50,000 of 120,000
lines. With a worker that answered "pending" and sent a chunk every 50 s, `service logs` printed nothing of another worker in 100 s.

**Cause.** The reader kept any relay that responded within 3 s. It read all workers in lockstep, and merged their lines without a timeout. Each chunk
restarted the wait for pending output.

**Fix.** Relays are ranked by their last latency, which decays so that each is tried again. Sending a request through several relays at once was rejected:
it multiplies the traffic on just the links that are slow. Each worker now has its own requests and its own poll. Once its requests have taken a minute,
or 10 s with `--follow`, the others no longer wait for it. Pending time adds up over a poll.

**Test.** `client/logs_delay_test.go`, in virtual time.

**Cost.** The lines of a worker beyond that timeout are out of time order with those of other workers. Where every relay takes more than 50 ms, a silent
manager is tried again every 48 s, which takes 3 s.

**Regression.** A tester of this fix (a model) followed a backlog of 55 MB on two equally fast workers. Both exceeded the timeout, and 38,000 of 240,000 lines were
out of order. The request time that all workers have in common no longer counts, up to a minute in each poll (`TestFollowedBacklogsOfEquallyFastWorkersAreMerged`).
A worker with little output still ends the wait for the others after 10 s, because its own new lines could be lost meanwhile.
