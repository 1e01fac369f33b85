# TOOL-3: the upgrade from 0.2.0 takes a host-mode port down

Found by an independent tester of operations (a model).

**Trigger.** A container of 0.2.0 with a host-mode port is replaced.

**Effect.** The port is down for 30 s while the task counts as ready, so on all workers at once.

**Cause.** The agent ignores the engine's own listener only while the old container exists. It then takes it for a process of the machine for
`listenerHoldTime`.

**Fix.** The agent no longer remembers a listener on the port of such a container.

**Test.** The fix and its test were removed with the adoption of the networks of 0.2.0.

**Cost.** The upgrade from 0.2.0 must go through 0.4.0. In a direct upgrade of two workers, the host-mode port was down from the agent's restart until
24 s after `service update --force` had exited with 0. An ingress port failed on the other worker until the raise, and both workers were `impaired` for
some seconds after it, because the VXLAN device of 0.2.0 held the UDP port. That device, the bridge and the table of 0.2.0 stayed on the machine.
