# NET-99: a task with a larger MTU than the tunnel lost all its fragmented datagrams

Found by an independent tester of the workers' traffic (a model).

**Symptom.** A task that had started while its worker had no peer got the MTU of the default route, which exceeded that of the workers' network. All its datagrams of 3,000 bytes were lost until it had sent a small one.

**Cause.** The kernel sets the DF flag on the copy that becomes a datagram's announcement. It then refused to fragment that copy below the size of the task's fragments, and the receiver dropped each unannounced datagram.

**Fix.** When the link's MTU falls, the router lowers that of its running tasks too.

The first attempt cleared the flag of an announcement with `ip frag-off set 0`. Linux 7.3 accepted the rule and did not apply it: a counter behind the statement stayed at 0.

**Test.** `TestFragmentedDatagramOfATaskWithALargerMTUThanTheTunnelArrives`.

**Cost.** Datagrams are still lost for up to 0.4 s after the decrease, and a task's MTU never rises again.
