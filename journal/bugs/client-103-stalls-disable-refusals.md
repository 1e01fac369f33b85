# CLIENT-103: recurring stalls let the Go client's commands wait without a bound

**Found by** an independent tester of the core at saturation (a model). Every release has it, by the code.

**How it showed.** A client submitted more than the cluster accepted, while two managers froze for 2.5 s in every 6 s. Commands applied 54 s after `Submit`, and others were refused after 46 s.

**Cause.** After each stop, the whole queue may wait for credits for the ready timeout. Stops that recurred within that time renewed it forever.

**Fix.** A queued command is refused as overloaded after twice the ready timeout, which is one stop and one backlog. `WithWaitForCredits` is not affected.

**Test.** `TestRecurringStopsDoNotLetACommandWaitWithoutABound`. In one run of the tester's script, the slowest refusal took 10 s, and the slowest applied command 20.5 s.

**Cost.** None.
