# SEC-1: a join token cut a worker off from its networks

Found by an independent tester of the guards (a model).

**Symptom.** A token enrolled a key with the first 12 bytes of a container worker's key. All traffic from and to that worker's tasks then failed.

**Cause.** A route names its worker by those 12 bytes, and enrolment checked only the whole key. The victim took the new route for its own, and the others merged both.

**Fix.** At feature level 4, a key with another worker's first 12 bytes does not enrol. Between container workers the limit is 4 bytes, which make the MAC address
of a VXLAN device. For collisions that exist already, and at earlier levels, a worker prefers the route that has a tunnel: stating one needs the private key. Routes keep
their format, so workers of release 0.3.0 read them.

**Tests.** `TestKeyWithThePrefixOfAnotherWorkerDoesNotEnrol`, `TestRouteWithoutATunnelDoesNotReplaceOneWithItsKeyPrefix`.

**Cost.** Beside 2,000 container workers, one in two million honest joins is refused, and needs a new key.

**A change of runtime.** A stand-in that later stated the container runtime was not checked for 4 bytes. It now keeps its runtime, gets no task, and has a problem that says why.
`TestChangeOfRuntimeDoesNotDuplicateAMACAddressAtLevel4` shows it.
