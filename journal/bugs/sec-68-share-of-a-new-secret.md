# SEC-68: during a pause, a worker got the shares of a new secret that none of its tasks used

Found by an independent tester of earlier leads (a model).

**Symptom.** While orchestration was paused, a service and its secret were removed, and a new secret got that name. The worker of the removed service's task then received the ciphertext and the shares of the new secret. Its agent discarded them, which a compromised one would not.

**Cause.** A manager compared only the name and the version of a task's reference, and the versions of a new secret begin at 1.

**Fix.** It compares the digest too, for requested and for pushed shares. That changes no state, so it holds at every feature level.

**Test.** `TestTaskOfARemovedSecretGetsNoShareOfANewOneWithItsName`.

**Cost.** None.
