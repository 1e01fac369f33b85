# TASK-90: a redeploy of a completed job ran nothing, without saying so

**Found by** a model that scheduled a nightly backup.

**How it showed.** The deploy printed `1/1 complete`. Swarm runs the job again.

**Cause.** A deploy replaces only the tasks whose spec has changed, and its wait reported the earlier completion.

**Fix.** The rule stays: a deploy with an unknown outcome must be safe to repeat, and a stack's migration must not run again for a change of another service. `stack deploy` and `service update` now
name each completed job that they do not run, and the command that does.

**Test.** `TestRedeployNamesTheJobsThatItDoesNotRun`.
