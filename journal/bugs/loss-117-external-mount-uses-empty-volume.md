# LOSS-117: an external mount used the empty volume of an earlier deploy

**Found by** an independent tester who followed the operator's guide (a model).

**How it showed.** An unchanged file of Swarm started its database empty, on another worker. The operator added `external: true`. That deploy exited with 0, and the task kept the empty copy.

**Cause.** An external mount matched any volume with its name, so that one stack can mount the volume of another.

**Fix.** From feature level 6, that holds only while another service declares the volume, and the mounting service did not declare it itself. Otherwise the mount must state `volume`, and the rejection names the remedy for each meaning.

**Rejected.** Making the volume external would give its earlier revisions, which need no grant, a volume that needs one.

**Cost.** A stack that mounts the volume of a removed stack as external needs the key.

**Test.** `TestExternalMountOfTheClustersOwnVolumeMustStateIt`.
