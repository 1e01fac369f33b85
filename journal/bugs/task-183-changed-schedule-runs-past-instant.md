# TASK-183: a schedule that changed during a pause ran for an instant before its deploy

Found by an independent tester of the manual (a model).

**How it showed.** An instant passed during a pause, and a deploy then set a yearly schedule. The resume started a run for an instant of that schedule from 5 s before the deploy.

**Cause.** The deploy kept the due instant of the earlier calendar, and the new calendar was searched from there.

**Fix.** From level 6 the newest past instant of the new calendar stays due only if the expression is unchanged and the earlier calendar has it too. A first version without the comparison of
the expressions failed the tester's script, in which `@every 10s` shares the yearly instant. Dropping every due instant would lose a run to a deploy that only renews the rules of the time zone.

**Test.** `TestChangedScheduleKeepsOnlyADueInstantOfBothCalendars`.

**Cost.** Such a deploy searches the calendar once more.
