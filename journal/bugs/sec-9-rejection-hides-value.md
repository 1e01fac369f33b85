# SEC-9: a rejection event holds no value of an environment variable

Found by an independent tester of access control (a model). A password with one Latin-1 byte was rejected, and a viewer read it in `events`.

**Cause.** The validation's error quoted the whole variable, and the event stores the error's message.

**Fix.** From feature level 4, the message has only the variable's key, or its position if it is not of the form `KEY=VALUE`.

**Test.** `TestRejectionEventHoldsNoVariableValue`, which also pins the message of level 3.

**Cost.** The text of these two rejections changes at level 4. Earlier events keep their values, because they are in a hash chain.
