# CLIENT-91: the gateway refused specs with a ulimit or a time zone

Found by an independent tester of the clients (a model). A `PUT` got the status 400 with `expected a value of type sint64`, even for a spec from `GET`.

**Cause.** `ParseScalar` had no case for `sint32`, `sint64` and `fixed32`.

**Fix.** It parses those types.

**Test.** `TestEveryFieldOfTheAPIIsDecodedAsItIsWritten` covers each field of the API, so a new type fails it.
