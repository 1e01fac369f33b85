# TASK-233: an unpromoted canary survived two superseding updates

Found by an independent tester of rollouts and outages (a model), in release 0.5.0.

**How it showed.** Release 2 had two canaries. Release 3, without canaries, had replaced one when release 4 was deployed with one canary. The replicas then ran 1, 1, 2 and 4.

**Cause.** The new canaries took the slots of the newest superseded update first, also if that had no canary stage.

**Fix.** At level 6, the slots of updates with canaries come before those of other updates.

**Test.** `TestUpdateTakesAnUnpromotedCanaryBeforeTheSlotOfALaterUpdate`.

**Cost.** None. If the intermediate update has left more canaries than the newest one has, the others still stay until its promotion.
