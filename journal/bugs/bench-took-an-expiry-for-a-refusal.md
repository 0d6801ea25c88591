# The benchmark took an expiry for a refusal

A build whose voters check no signature once passed `cairn bench capacity` as valid, on a slow disk (p99 1.2 s). The check submits a forged transfer to a faulty
leader, and took its expiry as the voters' refusal. But it also expires if that leader never proposes it, as after a handover. I inferred that cause from the code, because the run kept no logs.

The check now needs `cairn_rejected_proposals_total` to rise, and otherwise repeats with the next leader. A proposal that is rejected for another reason in those 3 s would still pass it.
