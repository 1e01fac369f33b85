# TOOL-4: after an upgrade, a service could not restart from its own image

**Found by:** an independent tester of the operator's tools (a model).

**How it showed:** A service from release 0.2.0 with an expired registry token lost its only replica at `service update --force`.

**Cause:** That release kept no record of its pulls, and nothing filled the record from the adopted containers.

**Fix:** Adoption admits each container's service to its image. That does not mark the image as private, so a local build stays open to all.

**Test:** `TestServiceMayRunTheImageOfItsAdoptedContainer`.

**Cost and limits:** `image-access.json` has a new optional field.
