# TASK-52: a rotation of registry credentials replaced all tasks

Found by an independent tester of the clients (a model). After `--secret-add`, a `service update --with-registry-auth` replaced the running tasks, and ran a
completed job again. No release had this bug.

**Cause.** The command removed the credentials' reference and appended it again. Secret references are compared by index, so the task spec changed.
A stack deploy appended its inherited reference in the same way.

**Fix.** The reference keeps its index.

**Test.** `TestRegistryCredentialsKeepTheirIndexAmongTheSecrets`.

**Cost.** None.
