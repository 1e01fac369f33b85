# LOSS-34: a rename abandoned the volume that was generated for an image

**Found by:** an independent tester of containers (a model).

**How it showed:** `stack deploy --prune` renamed a service whose image declares `VOLUME /data`, and exited with 0. The new service had an empty `/data`.

**Cause:** The name of a generated volume contains that of its service, so the new service named another volume.

**Fix:** The deploy is refused if it removes a service with such a volume, and creates one that would start empty at the same path. The error names the volume
to mount. Passing the volume on was rejected: a stack file does not tell a rename from the replacement of one Redis service with an unrelated one.

**Test:** `TestRenameDoesNotAbandonAGeneratedVolume`.

**Cost and limits:** Such a replacement needs `service rm` first. After an explicit removal, a service of another name or mode gets a new volume, and the old
one stays on its worker.
