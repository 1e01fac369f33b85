# LOSS-5: `node rm` releases a service that was created again

Found by an independent tester of containers (a model). After `stack rm` and a new deploy with the worker down, `node rm` started the database empty.

**Cause.** A location of an earlier service on a removed worker counted as given up.

**Fix,** from feature level 4. Only `service move`, or a constraint on the host name, gives up a claim. Comparing the times of the two removals was
rejected: a machine that joins again still has its volumes, whichever came first.

**Test.** `TestRemovalOfAWorkerReleasesNoRecreatedService`.

**Cost.** A service that names a volume of a worker that was removed long ago needs one `service move`.
