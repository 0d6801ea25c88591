# Open: a quorum that starts with its clocks ahead stops payments

- **Found by** model testers of clock faults.
- **Symptom.** After the clocks are corrected, every payment expires until real time reaches the certified time.
- **Cause.** Certified time never goes back, and a start with clocks an hour ahead gives the same inputs as an outage of an hour.
- **Test, expected to fail.** `TestKnownBugQuorumThatStartsWithClocksAheadStopsPayments`.
- **The failed attempt** is in [the entry on clock steps](restarted-minority-confirms-clock-step.md).
