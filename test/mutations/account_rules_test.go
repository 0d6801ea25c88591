package mutations

const (
	accountDirectory     = "internal/ledger/v4/account"
	idempotencyDirectory = "internal/ledger/v4/idempotency"
)

var accountRuleMutations = []mutation{
	{
		"a frozen chain pays",
		Substitution{accountDirectory, `return protocol\.ResultChainFrozen`, `return protocol.ResultApplied`},
		simulatorDirectory, "TestSeedsWithAccountRules", `although the chain is frozen`,
	},
	{
		"a closed chain takes credits",
		Substitution{accountDirectory, `case isCredit && d\.Status == v4\.StatusClosed`, `${0} && false`},
		simulatorDirectory, "TestEveryRuleHoldsAcrossAWipeOfEachValidatorInTurn", `a closed chain takes a credit`,
	},
	{
		"the owner signs controls",
		Substitution{accountDirectory, `return context\.Epoch\.ControllerKey, nil`, `return d.Owner, nil`},
		partitionDirectory, "TestFrozenChainReceivesCreditsAndPaysNothing", `freeze`,
	},
	{
		"an epoch without a controller has the zero key as one",
		Substitution{accountDirectory, `context\.Epoch\.ControllerKey\.IsZero\(\) &&`, `false &&`},
		partitionDirectory, "TestVoterRejectsAControlInAnEpochWithoutAController", `invalid batch`,
	},
	{
		"a voter checks no signature of a controller",
		Substitution{"internal/replica", `case !isAssigned\(check\.Digest\)`,
			`${0} || request.Operation.Kind.IsSignedByController()`},
		simulatorDirectory, "TestLeaderCannotForgeAControlOrAResolution/unfreeze_by_the_owner", `without authority`,
	},
	{
		"a voter takes the recovery time from the block",
		Substitution{partitionDirectory, `e\.verifier\.isCertified = proposal\.IsCertified`, `e.verifier.isCertified = true`},
		partitionDirectory, "TestVoterRejectsAProposalWithAShorterRecoveryDelay", `invalid batch`,
	},
	{
		"held money is spent",
		Substitution{accountDirectory, `d\.Balance-d\.getRestrictions\(source\)\.holdTotals\.amount`, `d.Balance`},
		simulatorDirectory, "TestSeedsWithAccountRules", `it spends held money`,
	},
	{
		"a resolved hold stays open",
		Substitution{accountDirectory, `d\.removeHold\(context\.Source, operation\.Hold\.ID\)`, ``},
		simulatorDirectory, "TestEachOf5000RacesOfCaptureVoidAndExpiryHasOneWinner", `already resolved or has expired`,
	},
	{
		"an expired hold stays open",
		Substitution{accountDirectory, `if details\.hasExpiredHolds\(context\.Timestamp\)`, `if false`},
		simulatorDirectory, "TestEachOf5000RacesOfCaptureVoidAndExpiryHasOneWinner", `already resolved or has expired`,
	},
	{
		"a proposal that loses changes the holds",
		Substitution{accountDirectory, `details\.Holds, d\.ownsHolds = slices\.Clone\(details\.Holds\), true`, ``},
		partitionDirectory, "TestRandomHistoriesWithAccountRulesMatchTheModel", `hold|nil pointer|state hash`,
	},
	{
		"a voter trusts a payout",
		Substitution{accountDirectory, `slices\.EqualFunc\(executed\.Payout, d\.Payout, areLegsEqual\)`, `true`},
		partitionDirectory, "TestVoterRejectsABodyThatBreaksAnAccountRule", `payout|sweep`,
	},
	{
		"a restore does not index the idempotency keys",
		Substitution{idempotencyDirectory, `t\.index\.addGroup\(&group\)`, `_ = group`},
		partitionDirectory, "TestKeyReturnsTheFirstPaymentUntilItExpiresOnAnIdleChain", `invalid batch`,
	},
	{
		"a key pays twice in one block",
		Substitution{idempotencyDirectory, `c\.uses\[use\.KeyID\] = use`, `_ = use`},
		partitionDirectory, "TestVoterRejectsABodyThatBreaksAnAccountRule", `key of the same block`,
	},
	{
		"a declined payment uses its key",
		Substitution{partitionDirectory, `Idempotency != nil && executed\.Result == protocol\.ResultApplied`, `Idempotency != nil`},
		simulatorDirectory, "TestSeedsWithAccountRules", `its idempotency key is used by`,
	},
}
