# LOSS-50: four renames to an earlier name got outdated or empty data

Found by an independent tester of the volumes (a model). The tests are in `volume_newest_copy_test.go` and `volume_slot_number_test.go`.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The rename changes an argument | Only claims of the same program were alternatives | A later claim of any program is one, and for a host path that of the same image |
| A job runs between the removal and the creation | The job superseded the newer claim | A job never succeeds a service (`Claim.IsCurrent`) |
| The second name added a host path | A volume named after the service counted as proof that there was no rename | It does not if the host path was released later |
| The earlier name had another volume in slot 1 | Any claim of the name selected the number | The volumes for each slot select it |

**Cost.** A service that is created again waits for a selection if another one has used a volume of that name on another worker, and was removed later.
