# Open: payments have stalled without a known cause

- **Found by** model developers, in runs with faults under load.
- **Symptom.** 390,415 payments stayed pending [on 960 machines](../delivery-streams.md). In [one run with cuts](../cut-latency.md), 13,102 of 56,480 payments failed,
  all of one load generator, while another generator still settled its payments.
- **Cause.** Not established. A [loop in the delivery streams](../delivery-streams.md) and [the handshakes of many clients](many-clients-stall-after-a-heal.md) are candidates.
  Neither has been shown to explain those runs.
- **Test.** None, because no reproduction is known.
