# The benchmark took an expiry for a refusal

A build whose voters check no signature once passed `cairn bench capacity` as valid, on a slow disk (p99 1.2 s). The check submits a forged transfer to a faulty
leader, and took its expiry as the voters' refusal. But it also expires if that leader never proposes it, as after a handover. I inferred that cause from the code, because the run kept no logs.

The check now needs `cairn_forged_proposals_total` to rise, and otherwise repeats with the next leader. A first version counted proposals that were rejected for any reason.
It also read a missing metric as 0, and so repeated until its timeout against an older build. It now reports that it has not tested such voters.
