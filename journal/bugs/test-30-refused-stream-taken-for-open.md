# TEST-30: the takeover tests took a refused stream for an open one

Found by `.ci/run`. `TestStolenManagerFailsAtEachItemOfP6/enrol_a_node` found no join in the stolen manager's traffic.

**Cause.** The setup waits until the joining client has a stream to the stolen manager, and accepted the error "is not the key of an operator" as a response over that stream. A manager that has not yet executed
the token's creation refuses the stream itself, with a reason that starts with the same words. The client then sent its join to the other three only.

**Fix.** The setup keeps waiting after that refusal. The attack and its assertions are unchanged.

**Test.** With the stolen manager's receipt of the token delayed by 1 s, the test failed three of three runs before the fix, and none of three after it. That delay is not kept.
