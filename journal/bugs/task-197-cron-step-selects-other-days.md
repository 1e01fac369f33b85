# TASK-197: a step in the day or weekday field selected other days than in cron

Found by an independent tester (a model). `0 0 */10 * Thu` was due on a Monday.

**Cause.** Vixie cron requires both fields if one starts with `*`. The parser counts only a plain `*` as a wildcard, so either field sufficed.

**Fix.** The client rejects `*/N` in one of the two fields unless the other is `*`, and names the unambiguous forms. Requiring both fields would
silently change the days of existing jobs at their next deploy, and of schedules from other users of the same parser.

**Test.** `TestInvalidScheduleIsRejected`.

**Cost.** An existing job with such a schedule keeps running. Its next update must state the step with a range, such as `1-31/2`, which selects the same days.
