# CLIENT-12: `after_event=0` returned the newest events

Found by an independent tester of the clients (a model). A pager that started at 0 got the events 41 to 50 of 50.

**Cause.** In a query, 0 means that the field is absent.

**Fix.** The gateway turns a stated 0 into `from_oldest`. It refuses 0 in the other parameters for which that would drop a filter or a precondition.

**Test.** `TestGatewayDropsAndChangesNoInput`.
