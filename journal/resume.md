# Resuming after every member has lost state

## Problem

Three mistakes made a network continue from an older state with no error.

| Mistake | Why the fence accepted it |
|---|---|
| All validators restored from backups, the archive started late | A backup is an intact log, and archives were awaited only with at most f intact members. |
| All validators wiped, the archives behind | An answer from everyone was sufficient, whatever they knew. |
| Everything wiped within the launch window | It looked like a first launch. |

## Decisions

**Archives are awaited unless a member has passed its fence.** Requiring f+1 such members would stop three restarted members of
four behind one absent archive, although the fourth has seen every certificate.

**Without an intact member, governance names the batch.** The statement has a validity period and must match the highest certificate,
so it does not cover a second loss. A member that holds it says so in its fence answers, and one submission suffices. That adds no trust:
a Byzantine member could already claim an intact log.

**A first launch and a wiped network have identical data directories,** so the evidence must be elsewhere.

| Option | Result |
|---|---|
| The launch deadline alone | Leaves 24 hours by default, in which payments already settle. |
| A statement for every launch | Needs the governance keys at each launch, and the statement could be replayed while valid. |
| A record beside the key file | Chosen. The key must outlast a wipe. A launch needs every member, so one record blocks it. |

A statement cannot name height 0. A new genesis has a new network ID, which old receipts and cursors do not match.

**The plain rule would break a launch.** Members become intact only after batch 1, so a power loss just then leaves a certificate and no
intact member. A member whose undamaged log has a voting state may therefore continue after batch 1.
`TestPowerLossAtAnyInstantOfTheLaunchNeedsNoStatement` cuts the power at 200 instants and requires some to reach this case.

## Limits

- Backups on all members, with no archive or one that is also behind, look like a power loss. So does one long-stopped member beside wiped ones.
- An archive's partitions do not end at one instant. A resumed network can hold a credit whose debit is lost. Nothing checks this before the statement.
- A node that cannot write beside its key logs a warning and relies on the others' records and the deadline.

## Two faults that only a busy machine showed

`TestNetworkIsRebuiltFromTheStoreAfterEveryMachineIsLost` failed in two consecutive full test runs. Neither fault lost data, and the test is unchanged.

| Failure | Cause | Fix |
|---|---|---|
| `resume propose` never named the outdated disks | Their certificate was of a discarded batch, so by our reading it waited for a node to apply that batch. | The recovery ID covers only heights, and is compared before the batch is applied. |
| A second `archive recover --apply` failed | The S3 server still listed a snapshot that the first had moved. | An absent source counts as moved. |
