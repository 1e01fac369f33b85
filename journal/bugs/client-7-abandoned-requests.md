# CLIENT-7: abandoned requests filled a stream's slots

Found by an independent tester of the clients (a model). The wait for 1,000 services failed on a healthy cluster, 600 job waits made the gateway
return 503, and a false read height of one manager stalled reads at the others.

**Cause.** The client never told a manager that it had abandoned a request, which kept one of 256 slots for up to 10 s. Nothing kept waits for a
change from taking all slots.

**Fix.** The next request on a stream carries the abandoned IDs, so that a cancellation costs no message. A stream has at most 192 waits for a change
without a response, which also holds with managers that ignore cancellations.

**Test.** `TestAbandonedReadsFreeTheirSlots`, `TestWatchesLeaveSlotsToReadsAndAreCanceled`.

**Cost.** `ClientRequest.canceled_ids` is new. Watches beyond the 192 poll every second.
