// Package recovery holds the rule that says whether a member may vote after restarts, wipes and rollbacks.
// It does no I/O and reads no clock, so no timeout can waive the rule. It may import only protocol and its subpackages.
//
//  1. Evidence is per partition, and must be sufficient (Answers).
//  2. A partition is settled if it runs, or if its highest certificate has an intact witness (JudgeHistory).
//  3. A member of a partition that does not run votes only once every partition is settled (Decide).
//     From protocol version 4, their tips must also form a consistent cut (Tip).
//  4. A member of a running partition suspends its votes while another partition is unsettled.
//  5. Missing evidence means Wait, never NeedsGovernance.
//
// The caller verifies every certificate first, and omits those that a recovery has discarded or that a later epoch
// supersedes. See docs/internals/recovery.md.
package recovery
