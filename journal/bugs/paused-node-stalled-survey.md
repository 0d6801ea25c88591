# A paused node delayed each read after a relayed payment by 10 s

**Found by** an independent model tester of the client's fixes. It was a regression of [the height survey](credited-relayed-payment-read-as-sent.md).

**Cause.** With `DisableDiscovery`, an address had no key, so the survey never counted a quorum and waited for every node.

**Fix.** An address counts under the key that attests its height. Without discovery, the last f nodes get 0.5 s.

**Test.** `TestSurveyOfAddressesDoesNotWaitForAPausedNode`.

**Cost** (measured). The read takes 0.01 to 0.09 s. **Failed attempts.** None.

**Unchanged.** With discovery, that read still needs a quorum. Fewer members cannot show that it includes the relay's batch.
