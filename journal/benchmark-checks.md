# Checks of a benchmark run

## Problem

`valid` meant only "fast enough, and the audit passed". With pruning, the audit sees no old blocks. Measured: before this
change, `TestBenchmarksRejectDefectiveBuilds` printed `valid: true` for a joiner without records, credits reported at once,
one payment in 64 paid twice, and unchecked signatures. A generator that was blocked when it was stopped submitted 1 of 200 due payments.

## Decisions

| Question | Chosen | Rejected, and why (reasoned, not built) |
|---|---|---|
| Balances | Two counters per chain in the generator, and a listing before and after | The audit's `--complete-history` needs every payment since genesis, so it excludes aged and reused networks. |
| Credits | Ten receipts per second, from random nodes | Verifying every result doubles the generator's CPU time (from `load-generator.md`). |
| Time of a credit | Its batch's timestamp, less the largest clock lead that the statuses allow | `MaxClockSkew` is 5 s, and the first early credit was 22 ms early (measured). Asking another node at once fails honest runs, because it may lag. |
| Forgeries | One per 3 s, on the load's own streams | One per 1,000 payments: each bad signature makes a group of up to 384 verify singly, an estimated 16 ms, so it would set the p99. |
| Records | 512 local reads, weighted by bytes, right after the rejoin | Reads after the run would accept a lazy download. |
| Profiles | When over 1% of a window's payments are late | At the end they show an idle node, and continuous ones slow valid runs. |
| Defective builds | One `go build -overlay`, with the defect chosen by an environment variable | Patch files stop applying when a file moves, and need four builds. |

## What failed

The first version only counted wrong records and continued. The joiner then refused those chains, and the run waited for
it to become idle, for up to twice the 5-minute timeout. A wrong record now ends the run.

## Not covered

A build whose voters skip signatures while entry nodes check them passes. The cost of the checks at 100,000 payments/s is not measured.
