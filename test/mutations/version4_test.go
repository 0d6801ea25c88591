package mutations

const (
	partitionDirectory = "internal/ledger/v4/partition"
	streamDirectory    = "internal/ledger/v4/stream"
)

var version4Mutations = []mutation{
	{
		"a rebuild drops one message of each record",
		Substitution{partitionDirectory, `AddMessages\(snapshot\.Unfinished\)`, `AddMessages(snapshot.Unfinished[1:])`},
		simulatorDirectory, "TestSeedsWithStreamFaults", `has every chain, but messages \d+ to \d+ .* are missing`,
	},
	{
		"no hash check of a piece",
		Substitution{"internal/ledger/v4/manifest", `root != p\.Root`, `${0} && false`},
		"internal/ledger/v4/pieces", "TestEveryAlterationOfAPieceIsRejected", `invalid snapshot data`,
	},
	{
		"a chain of version 4 continues after a failed save",
		Substitution{"internal/replica/engines/v4", `s\.state\.disableChain\(failure\.chain, engine\.StateStopped, failure\.err\)`, `_ = failure`},
		replicaDirectory, "TestVersion4ReplaysAnUnsavedChainWithItsUndeliveredPayments", `no stopped chain`,
	},
	{
		"a range needs no evidence",
		Substitution{streamDirectory, `checkCover\(change\.consumed, .*; err != nil`, `${0} && false`},
		simulatorDirectory, "TestForgedBatchOfVersion4IsNeverCertified/raised_amount", `suspends although no batch was lost|P1`,
	},
	{
		"a rebuilt batch needs no evidence",
		Substitution{"internal/replica/engines/v4", `return r\.executor\.verifyEvidence\(.*\)`, `return nil, nil`},
		simulatorDirectory, "TestForgedBatchOfVersion4IsNeverCertified/raised_amount_in_a_draft", `suspends although no batch was lost|P1`,
	},
	{
		"a rebuilt batch stands for any header",
		Substitution{"internal/replica/engines/v4", `return expected == \*header`, `return true`},
		simulatorDirectory, "TestForgedBatchOfVersion4IsNeverCertified/derived_field_in_a_draft", `stopped partition|P2`,
	},
	{
		"an ack needs no evidence",
		Substitution{streamDirectory, `if !change\.hasAck \{`, `if true {`},
		simulatorDirectory, "TestForgedBatchOfVersion4IsNeverCertified/premature_ack", `suspends although no batch was lost|P1`,
	},
	{
		"a source header needs no certificate",
		Substitution{streamDirectory, `missing = append\(missing, hash\)`, ``},
		simulatorDirectory, "TestForgedBatchOfVersion4IsNeverCertified/uncertified_source", `suspends although no batch was lost|P1`,
	},
	{
		"a delivery needs no certificate",
		Substitution{streamDirectory, `VerifyCertificate\(&delivery\.Certificate\); err != nil`, `${0} && false`},
		simulatorDirectory, "TestForgingSubstituteIsReplaced", `suspends although no batch was lost|is not less than`,
	},
	{
		"an arrival passes a parked message",
		Substitution{"internal/ledger/v4/inbox", `return err == nil && head\.Sequence == 0, err`, `return true || head.Sequence == 0, err`},
		simulatorDirectory, "TestParkedMessagesKeepTheirOrder", `P1`,
	},
	{
		"a record has only the messages of its batch",
		Substitution{streamDirectory, `u\.states, &u\.set\.unacked, &u\.added`, `u.states, &u.added`},
		simulatorDirectory, "TestSeedRange", `P4: the record`,
	},
	{
		"congestion refuses no operation",
		Substitution{partitionDirectory, `case b\.isCongestedRecipient\(message\.Recipient\)`, `${0} && false`},
		simulatorDirectory, "TestCongestedChainRefusesOperationsAndDelaysNoOtherChain", `is not less than or equal to "12500"`,
	},
	{
		"parked messages cause no suspicion",
		Substitution{"internal/replica/streaming", `longestWait = max\(longestWait, watched\.shareWait, .*`, ``},
		simulatorDirectory, "TestPaymentsSettleWithinABoundDuringAnAttackOnStreams/parking", `is not less than or equal to "10s"`,
	},
	{
		"a backlog excuses a leader that starves a relay",
		Substitution{"internal/replica/streaming", `watched\.oldestWait \+= elapsed`, ``},
		simulatorDirectory, "TestLeaderThatStarvesAChainBesideAFloodIsDeposed/relay_with_subscribers", `is not less than or equal to "7s"`,
	},
	{
		"the outcome log prevents no repetition",
		Substitution{partitionDirectory, `_, found := x\.log\.FindOutcome\(key, &x\.outcome\)`, `found := false`},
		partitionDirectory, "TestVoterRejectsABodyThatBreaksARule", `ID of an earlier batch`,
	},
}
