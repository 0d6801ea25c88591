# Four deliberate bugs no longer failed their tests as listed

- **Found by** `make mutations`, after the fixes to refusals, statements and progress records.
- **Two were still detected,** but a second check can now end their tests first, with another message. The table also accepts those messages.
- **A refusal that is passed on** no longer lets the operation execute, because its repetitions lack the signature. Its test is now the one of the reported effect.
- **A forwarded retry** needs its rule only if the node's own validator refuses it, and no test covered that. `TestOwnValidatorsRefusalHasAnUnknownEffectAfterAnotherAttempt` does.
