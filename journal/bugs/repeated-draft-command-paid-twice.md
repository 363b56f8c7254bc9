# A repeated draft command paid twice under one key

**Found by** a model tester.

**Symptom.** A script that drafts a payment with `--idempotency-key` stopped after that step, and was repeated. The draft had the transfer twice, and paid twice.

**Cause.** The key names the whole transaction, so the wallet accepted it again and appended the operation.

**Fix.** A retry and a further equal operation are the same command. In a draft with a key or a nonce, such a command is an error that leaves the draft unchanged, whichever party runs it.
`--occurrence N` decides it, and makes the command safe to repeat. A command without the key cannot be a retry of the first one, so it may add that operation a second time.

**Failed attempt.** The first fix skipped a keyed command that equalled the last operation, and exited with 0. A second model tester drafted three equal purchases and got one. It also ignored commands
without a key, so the second party of a repeated swap still paid twice. Beginning the draft anew was only reasoned about, and could silently drop later operations.

**Follow-up.** A third model tester suspected that a repeated `create-account --new-key --draft --occurrence 1` fails. It did, because the first run marks the key file against a second creation.
That check now applies only if the command adds an operation.

**Tests.** `TestRepeatedDraftCommandWithAKeyPaysOnce` and `TestDraftedCreationWithAnOccurrenceIsSafeToRepeat`.

**Cost.** A script that drafts equal operations under one key, or that repeats its commands, needs `--occurrence`.
