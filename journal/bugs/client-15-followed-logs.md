# CLIENT-15: `service logs --follow` skipped and repeated tasks

Found by an independent tester of the clients (a model). A follower printed the lines of 10 of 30 tasks of a job. After a worker's outage, it printed
the output of stopped tasks again.

**Cause.** It knew only the task list, which has the 10 newest exits and omits stopped tasks while their worker is down. It forgot every task that
left the list.

**Fix.** A follower also reads the ends of tasks from the events since its last listing, and remembers the position of each task that has left the
list.

**Test.** `TestFollowerGetsTheOutputOfEveryTaskThatEndsBetweenTwoListings`, `TestTaskThatReturnsToTheListIsNotReadAgain`.

**Cost.** Up to three more reads every 2 s, and one map entry for each ended task.
