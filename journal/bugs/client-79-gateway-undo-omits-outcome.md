# CLIENT-79: the gateway's restore and purge omitted `outcome`

Found by an independent tester of the clients (a model). Responses with the status 409 or 503 did not say whether the command may be sent again.

**Cause.** The restore, the purge and the suspension of an operator returned the error of a preparatory read as that of a query.

**Fix.** `newUnsentCommandError` turns each such error into the outcome `rejected` or `refused`.

**Tests.** `TestUnknownKeyIsForbiddenOnlyOnTheWordOfReadyManagers` and `TestEveryDescribedRouteWorksAndMatchesItsSchema`.
