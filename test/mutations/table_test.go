package mutations

const (
	replicaDirectory   = "internal/replica"
	consensusDirectory = "internal/replica/consensus"
	deliveryDirectory  = "internal/replica/delivery"
	ledgerDirectory    = "internal/replica/ledger"
	chainDirectory     = "internal/ledger/chain"
	merkleDirectory    = "internal/protocol/merkle"
	promisesDirectory  = "test/promises"
	receiptDirectory   = "internal/clientlib/receipt"
	simulatorDirectory = "internal/lab/sim"
)

var mutations = []mutation{
	// Safety.
	{
		"no outbox rebuild",
		Substitution{ledgerDirectory, `(decodeManifestEntry\(value\); )(entry\.UnfinishedMessages > 0)`, `${1}false && ${2}`},
		ledgerDirectory, "TestOpenRebuildsOutboxesWithoutOldBatches", `expected: int\(4000\)`,
	},
	{
		"no fence for votes",
		Substitution{consensusDirectory, ` && f\.position\.Height >= f\.proven\.Height\+2`, ``},
		consensusDirectory, "TestWipedMemberDoesNotVoteForConflictingProposal", `double vote`,
	},
	{
		"no fence for reads",
		Substitution{consensusDirectory, `\) CanServeReads\(\) bool \{`, `${0} return m.haltErr == nil`},
		consensusDirectory, "TestNetworkWaitsForSignersOfBareQuorum", `read height decreased`,
	},
	{
		"the lock of a timeout is ignored",
		Substitution{consensusDirectory, `\) handleTimeout\(.*\{`, `${0} message.lock = nil`},
		consensusDirectory, "TestWipedMemberVotesOnlyAfterAdoptingLock", `vote at `,
	},
	{
		"no wait for locks",
		Substitution{consensusDirectory, ` \|\| !f\.summarizeTimeouts\(\)\.sufficient`, ``},
		consensusDirectory, "TestWipedMemberVotesAtItsFenceHeightOnlyAfterAdoptingALock", `Should be true`,
	},
	{
		"a vote before its fsync",
		Substitution{"internal/replica/batchlog", `\) PersistThenSend\(.*\{`, `${0} l.config.Send(output.Messages); output.Messages = nil`},
		simulatorDirectory, "TestSeedRange", `sent before its batch was durable`,
	},
	{
		"no hash check of a snapshot head",
		Substitution{chainDirectory, `stateHash != h\.Block\.StateHash`, `false`},
		chainDirectory, "TestEveryByteOfAHeadIsVerified", `snapshot does not match its checkpoint`,
	},
	{
		"no hash check of a snapshot page",
		Substitution{merkleDirectory, `(hash := ComputeHash\(data\)); hash != ref\.Hash`, `${1}; false`},
		merkleDirectory, "TestVerifyPageChecksEveryRefField", `invalid page`,
	},
	{
		"a chain continues after a failed save",
		Substitution{ledgerDirectory, `\) stopFailedChains\(.*\{`, `${0} failed = nil`},
		ledgerDirectory, "TestFailedSaveStopsOneChainUntilRestart", `chain is stopped until restart`,
	},
	{
		"no duplicate check on delivery",
		Substitution{chainDirectory, `if message\.Sequence <= received \{`, "received = min(received, message.Sequence-1)\n${0}"},
		chainDirectory, "TestDuplicateDeliveryIsCreditedOnce", `the payment must be credited once`,
	},
	{
		"a listed signature counts for another key or signature",
		Substitution{replicaDirectory, ` && early\.group\.checks\[early\.index\]\.IsSameCheck\(&check\)`, ``},
		replicaDirectory, "TestVerdictDependsOnTheExecutedSignatureAndNotOnTheListedOne/valid_only_in_the_list", `Expected error with "invalid signature" in chain but got nil`,
	},
	{
		"a leader prepares vouched signatures of its share without a check",
		Substitution{replicaDirectory, `return p\.share\.isDone && `, `return true || p.share.isDone && `},
		simulatorDirectory, "TestFalseVouchersFailOneRoundAndCertifyNothing", `audit: operation`,
	},
	{
		"a hint may have the wrong sign",
		Substitution{"internal/protocol", `x\.IsNegative\(\) != `, `false && ${0}`},
		"internal/protocol", "TestEveryAcceptedHintGivesTheDecompressedPoint", `encoding .*, hint`,
	},
	{
		"no signature check of a chain that is repaired before the vote",
		Substitution{replicaDirectory, `errors\.Join\(r\.signatures\.verifyRequests\(requests\)\.\.\.\) == nil`, `${0} || true`},
		replicaDirectory, "TestChainThatIsRepairedBeforeTheVoteNeedsValidSignatures", `a forged payment was certified`,
	},
	{
		"a sibling's later progress record is ignored",
		Substitution{replicaDirectory, `record != nil && record\.Timestamp > `, `false && ${0}`},
		replicaDirectory, "TestOldNodesRefuseIfTheirSiblingsHaveHostedThePartitionLater", `a node serves the old state|expected: "no member's log is intact"`,
	},
	{
		"a cold member does not wait for a silent partition",
		Substitution{"internal/recovery", `if isCold \{`, `if false && isCold {`},
		replicaDirectory, "TestSiblingsDelayOnlyARestartOfEveryMember", `no timeout replaces|expected: "partition_unknown"`,
	},
	{
		"nodes skip the cut check",
		Substitution{"internal/replica", `\) isRequired\(\) bool \{`, `${0} return false`},
		"internal/lab/sim", "TestSilentUnevenRollbacksCannotChangeTheSupplyOfVersion4", `fork: batch`,
	},
	{
		"voters accept the lost headers of a cold partition",
		Substitution{"internal/ledger/v4/stream", `\) SetHeaderFilter\(.*\{`, `${0} filter = recovery.HeaderFilter{}`},
		"internal/lab/sim", "TestProofOfALostBatchIsNotUsedAfterTheCutCheck", `certified prefixes of the stream`,
	},
	{
		"voters need no retention notice",
		Substitution{"internal/ledger/v4/stream", `!verifier\.IsCertified\(notice\)`, `${0} && false`},
		"internal/lab/sim", "TestFaultyLeadersCannotUseALostBatchThatIsDatedAfterTheRestart", `certified prefixes of the stream|ack`,
	},
	{
		"the cut check ignores accumulators",
		Substitution{"internal/recovery", `isKnown && expected != consumed:`, `isKnown && expected.Length != consumed.Length:`},
		"internal/recovery", "TestNoMixOfRollbacksAndLateStartsChangesTheSupply", `changes the supply|cold partition \d votes`,
	},

	// Stored data and answers.
	{
		"no fdatasync in the direct log file",
		Substitution{"internal/storage", `(?s)(\(f \*directFile\) SyncData\(.*?)f\.File\.SyncData\(\)`, `${1}nil`},
		"internal/storage", "TestDirectLogFileIsSyncedAfterItsLastWrite", `Should be zero`,
	},
	{
		"offline prune ignores the archived height",
		Substitution{"internal/ops/offline", `min\(height, archived\[`, `max(height, 0*archived[`},
		"test/archive", "TestPruningNeedsTwoIntactCopiesOnlineAndOffline", `is not less than or equal to`,
	},
	{
		"a forwarded retry says not applied",
		Substitution{"internal/node/api", `attemptCount\.Load\(\) > 1`, `false && (${0})`},
		"internal/node/api", "TestOwnValidatorsRefusalHasAnUnknownEffectAfterAnotherAttempt", `Not equal`,
	},
	{
		"a proven answer raises no floor",
		Substitution{"internal/node/api", `s\.partition\.floor\.raiseTo\(uint64\(height\)\)`, `_ = height`},
		"internal/node/api", "TestProvenAnswerRaisesTheFloor", `Not equal`,
	},
	{
		"a node forwards to the host of another validator",
		Substitution{"internal/node/api", `return s\.listHosts\(to, true\)`, `return s.pool.ListCandidates(to.partition)`},
		promisesDirectory, "TestAnswersHoldAcrossTheNodesOfAValidator", `went backward`,
	},
	{
		"another validator's error is passed on",
		Substitution{"internal/node/api", `; isProven \{`, `; isProven || !cairnv1.ConvertError(err).Retryable {`},
		"internal/node/api", "TestDenialOfEveryMemberIsNotPassedOn", `Not equal`,
	},
	{
		"the client reports an abandoned attempt as not applied",
		Substitution{"client", `if r\.ambiguous \|\| !r\.sentAt.*\{`, `if r.ambiguous = false; false {`},
		promisesDirectory, "TestAnswersHoldAcrossTheNodesOfAValidator", `executed, although the client`,
	},
	{
		"a forwarded stream omits messages",
		Substitution{"internal/node/api", `if sendErr = send\(response\)`, `if time.Now().UnixMicro()%10 == 0 { return nil }; ${0}`},
		promisesDirectory, "TestAnswersHoldAcrossTheNodesOfAValidator", `a stream is incomplete`,
	},
	{
		"a statement does not wait for the end of its period",
		Substitution{"internal/node/api", `position\.TimestampMs < to`, `false`},
		"test/clientapi", "TestStatementWaitsForTheEndOfItsPeriod", `Not equal|before the period's end`,
	},
	{
		"a receipt of blocks ignores the executing chain",
		Substitution{receiptDirectory, `proof\.Block\.Chain == e\.sender && `, ``},
		receiptDirectory, "TestReceiptCannotAttributeAPaymentToAnotherChain", `no block contains the operation`,
	},
	{
		"a receipt of entries ignores the executing chain",
		Substitution{receiptDirectory, ` \|\| origin\.Chain != sender`, ``},
		receiptDirectory, "TestReceiptCannotAttributeAPaymentToAnotherChain", `no block contains the operation`,
	},

	// Progress against Byzantine members.
	{
		"replayed deliveries go ahead of new ones",
		Substitution{deliveryDirectory, `found := s\.inbox\.findLane\(from, &header\)`, `${0}
			if own := s.inbox.sources[header.partition].own; found == nil && own != nil && messageKind(payload[0]) == kindDelivery {
				return decodeAndHandle(payload[1:], func(received *envelope) error {
					replayed := &lane{source: own.source, provider: from, early: map[int64]*inboxEntry{}}
					received.offset, received.repeatsAcks = 0, true
					err := s.admitDelivery(replayed, received, len(payload))
					for _, entry := range replayed.entries {
						entry.weight, own.entries = 0, slices.Insert(own.entries, 0, entry)
					}
					return err
				})
			}`},
		simulatorDirectory, "TestPaymentsSettleWithinABoundDuringAnAttackOnDelivery/replay -sim.version 3", `is not less than or equal to "1s"`,
	},
	{
		"a member leads twice in a cycle",
		Substitution{consensusDirectory, `slices\.Contains\(rules\.listSuccessors\(\), named\.Leader\)`, `(${0} || int(named.Leader) < len(next.Members))`},
		simulatorDirectory, "TestPaymentsSettleWithinABoundDuringAnAttack/collusion/7", `progress: payments are not credited`,
	},
	{
		"withheld messages cause no suspicion",
		Substitution{deliveryDirectory, `s\.isSuspecting = true`, ``},
		simulatorDirectory, "TestPaymentsSettleWithinABoundDuringAnAttackOnDelivery/withheld_messages -sim.version 3", `is not less than or equal to "10s"`,
	},
	{
		"a leader keeps its term for a second slot",
		Substitution{consensusDirectory, `epoch\.GetLeaderTerm\(\)\.Milliseconds\(\)`, `2*${0}`},
		simulatorDirectory, "TestBacklogOfAThrottlingLeaderEndsWithItsTerm -sim.version 3", `the backlog outlasts the term`,
	},
	{
		"no bound on a voter index",
		Substitution{"internal/protocol", `int\(vote\.Member\) >= len\(record\.Members\) \|\| `, ``},
		simulatorDirectory, "TestPaymentsSettleWithinABoundDuringAnAttack/malformed_messages/7", `index out of range`,
	},
	{
		"every certificate needs a quorum for each chain",
		Substitution{"internal/protocol", `committee\.HasVersion\(Version2\) && \(c\.Round > 0`, `false && ${0}`},
		simulatorDirectory, "TestOtherChainsSettleWhileAChainIsStoppedInABareQuorum", `another chain cannot pay`,
	},
}
