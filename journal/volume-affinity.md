# Volume affinity and a single writer

## The problem

The orchestrator knew nothing of mounts. With real containers, a drain started a second PostgreSQL on a shared directory and lost 12 of 344
acknowledged commits, and an agent that was down for 18 s cost a database its volume. The new random histories show how common that was: at feature
level 2, 217 of 300 run two writers, and 197 start on an empty volume. At level 3 none does.

## Where the location is stored

| Option | Why not, or why |
| --- | --- |
| A worker index in the slot | A scale-down deletes the slot, and `stack rm` with `stack deploy` is the most common way to restart a stack. An index is also reused after a removal. |
| A table by volume name alone | It would put two unrelated services that bind `/var/log` on one worker, or leave one pending for good. |
| Workers report their volumes | A faulty worker could attract any slot, and a down worker reports nothing. |
| A table by service name, slot and volume, with the worker's key (chosen) | It outlasts the service. A new volume name frees the slot, and a rollback finds the old volume. |

A location is recorded when a start is confirmed. Recording it at the assignment would pin a first deploy whose pull fails to a worker that has no
data. Until the confirmation, the live task itself restricts the slot.

## One check instead of one for each path

Nine paths start tasks, and a slot does not remember a task that has left it, for example by a scale-down. A flag in each path would have missed
those. A derived index of the tasks that may have a process, by service name and slot, answers "may another one be running" for all of them. A slot that
has to wait is unplaced, as a global one is, and is indexed by the worker that it waits for. As a vacant slot it would have blocked the service's other
slots.

A stop-first move used to discard the prepared task and place another after the exit. That second placement can choose a worker without the image, or
find its room taken. The prepared task now stays held until the exit.

## Defaults

A bind mount, an external volume and a `local` volume with a `device` may be local or shared, and the spec does not say which. Guessing shared loses
data without a sign. Guessing local blocks a drain with a message that names the setting, so that is the default. A marker file could tell them apart,
but `initdb` and others refuse a directory that is not empty.

A drain leaves a pinned task running. Stopping it would turn the drain of any worker into an outage that the operator did not ask for. Anonymous
volumes stay disposable: keeping `/app/node_modules` across an update would run old code.

No timeout or lease releases a shared volume. Tasks keep running without managers by design, so nothing bounds how long a cut-off writer writes.

## Timeouts for silent workers

A worker that sent only heartbeats held another's drain for good. A timer for each task would add work to every scale command, so a sweep derived from
the clock visits each worker once in 66 s and needs no state. Marking the whole worker as inoperable was rejected: one container stuck on NFS would
keep the databases of that worker from restarting.

## Wrong guesses

- That the scale-down order could stay. Scaling 1, 2, 1 could remove the slot with the data, so pinned services lose their highest slots first.
- That a stated order needed only the hold. The histories found a task that failed before its predecessor had stopped, and restarted elsewhere.
  Seeds from 30,480 on also showed that an eviction must not leave both tasks assigned, because a later update waited only for the older one.
- That a stop always helps a stop-first update. If the successor fits nowhere, it only costs the replica, so the old container now stays.
- That a released hold needed no new timestamp. The sweep replaced it in the block that released it.
- That every volume plugin is shared. `local-persist`, `lvm` and `zfs` are not, so a drain gave them an empty volume. A plugin is now local in doubt.
- That only existing slots need a location at the raise. A database that was scaled to 0 for the upgrade had none. The service's lists of stopped and
  exited tasks name the worker.
- That a volume belongs to a service's name. A rename in a stack file started on an empty volume, or beside the old writer in its grace period. A
  second location under the volume's name alone applies once its service is removed, so it never draws two existing services together.
- That only the awaited worker ends a slot's wait. Seeds 4,754 and 33,931 of the property tests left a slot unplaced without a restriction: another
  service had overwritten the orphaned location that it inherited. Waking the slot passes both seeds, but starts it on an empty volume, so an orphaned
  location now stays while an unplaced slot depends on it. A slot with volumes on two workers also missed the removal or relabeling of either. Each
  such event now sets one flag, and the block then checks all unplaced slots. An index for each input of the affinity would save that pass, but
  these events are rare, and each index would be one more to keep complete.
- That this list of events was complete. 12 of about 39,000 further histories still failed. Among the causes were the pause of a rollback, which changes the
  update order, and the stop of a predecessor on another worker than the awaited one. A change of the rollout policy, and any write of a task or a
  location of an unplaced slot, now set the flag too.
- That only the awaited worker's condition matters. In seed 22,119,805 a slot had tasks on two workers, and the other one regained its lease. The
  reconciliation of any worker with a stateful task now sets the flag.
- That only a stop or an exit frees a worker. A new task takes the stopping ones of its slot out of the replica count (seed 5,039,002,485).
- That a removal ends all rollouts of a service. Seed 9,007,034,453 looked like a missed wakeup, but the service was removed. During a removal of
  several blocks, the reconciliation of a worker started a new rollout, whose failure restored the earlier replica count. The remaining tasks then
  never stopped. A removed service now starts no rollout, and the raise to level 3 resumes such removals.
- That vacant slots always go before missing replicas. In seed 4,009,000,406, the exit of a canceled held task freed capacity, so the missing replicas
  counted as unready, which canceled the next hold, without end. Excusing those replicas in `canStopPredecessor` ended the livelock, but exceeded the
  availability budget in seed 118 of the operator histories. Missing replicas now go before a hold on another worker, whose predecessor still serves.
- That a blocked service has a replica without a task. In seed 34,000,585,903, seven holds competed for room for six on another worker. The seventh blocked
  the service, which discarded the other six, without end. A slot whose predecessor still serves no longer counts as unplaced.
- That the missing replicas have the hold's revision. In seed 45,009,320,403 they had the stable one, which was placed last, so the livelock of seed 4,009,000,406
  returned. Only that seed shows it.
- That a rollout sees every task that its constraints exclude. It passes over a slot in its batch, whose worker lost a label in seed 43,009,208,486.

At `1206a0a`, 100,000 new histories keep the data invariants, and the two convergence properties with volumes pass 50,000 each. Their failures
had been as rare as one in 26,000, so the few hundred histories of a normal test run say little about wakeups.
