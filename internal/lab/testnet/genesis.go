package testnet

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/corvane-pay/cairn/internal/genesis"
	"github.com/corvane-pay/cairn/internal/lab/loadgen"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/engines/versions"
)

const (
	governanceKeyCount  = 3
	governanceThreshold = 2
	// testCurrency is the ISO 4217 code that is reserved for tests.
	testCurrency = "XTS"
)

// writeGenesis writes the accounts file, the keyring and the genesis file.
func (s *Spec) writeGenesis(directory string, nodes []Node) error {
	secrets := netdir.Secrets{OwnerSeed: new(s.deriveKey("owner seed", 0)), RegistrarKey: new(s.deriveKey("registrar", 0))}
	document := &protocol.Genesis{
		Name: "testnet", Currency: testCurrency, Scale: 2, Parameters: s.resolveParameters(),
		Committee: protocol.EpochRecord{
			GovernanceThreshold: governanceThreshold,
			RegistrarKey:        secrets.RegistrarKey.NewSigner().PublicKey(),
			ProtocolVersion:     s.GetProtocolVersion(),
			LeaderTerm:          s.LeaderTerm,
		},
	}
	committee := &document.Committee
	if committee.HasVersion(protocol.Version4) {
		secrets.ControllerKey = new(s.deriveKey("controller", 0))
		committee.ControllerKey, committee.RecoveryDelay = secrets.ControllerKey.NewSigner().PublicKey(), s.RecoveryDelay
	}
	for index := range governanceKeyCount {
		key := s.deriveKey("governance", index)
		secrets.GovernanceKeys = append(secrets.GovernanceKeys, key)
		committee.GovernanceKeys = append(committee.GovernanceKeys, key.NewSigner().PublicKey())
	}
	for _, node := range nodes {
		if !node.Archive && node.NodeIndex == 0 {
			committee.Members = append(committee.Members, protocol.Member{Name: node.Name, Key: node.Key})
		}
	}
	accounts, accountsFile, err := s.buildAccounts(&secrets)
	if err != nil {
		return err
	}
	if err := versions.CommitAccounts(document, accounts); err != nil {
		return err
	}
	accountsMode := config.PublicFileMode
	if s.DerivesAccounts {
		accountsMode = config.PrivateFileMode
	}
	document.Timestamp = protocol.NewTimestamp(time.Now())
	document.LaunchDeadline = document.Timestamp.Add(s.LaunchWindow)
	return errors.Join(
		config.WriteFile(filepath.Join(directory, netdir.AccountsFile), accountsFile, accountsMode),
		netdir.WriteSecrets(directory, secrets),
		netdir.WriteGenesis(filepath.Join(directory, netdir.GenesisFile), document),
	)
}

// buildAccounts returns the accounts and the contents of their file. It sets secrets.OwnerKeyCount.
func (s *Spec) buildAccounts(secrets *netdir.Secrets) (genesis.Accounts, []byte, error) {
	getPastEnd := func() protocol.Timestamp { return protocol.NewTimestamp(time.Now().Add(s.PastLoadOffset)) }
	if s.DerivesAccounts {
		derivation := &genesis.Derivation{OwnerSeed: *secrets.OwnerSeed, Count: uint64(s.Chains), Balance: s.InitialBalance}
		for _, relay := range slices.Sorted(slices.Values(s.RelayChains)) {
			derivation.RelayIndexes = append(derivation.RelayIndexes, uint64(relay))
		}
		if end := getPastEnd(); s.PastLoad > 0 {
			derivation.Past = genesis.Traffic{SentCount: uint64(s.PastRate * s.PastLoad.Seconds()), Start: end.Add(-s.PastLoad), End: end}
		}
		secrets.OwnerKeyCount = derivation.CountOwnerKeys()
		return derivation.IterateAccounts(), derivation.EncodeFile(), nil
	}
	accounts := s.generateAccounts(*secrets.OwnerSeed)
	if s.PastLoad > 0 {
		if err := loadgen.AssignPastTraffic(accounts, s.buildPastProfile(), getPastEnd()); err != nil {
			return nil, nil, fmt.Errorf("past load: %w", err)
		}
	}
	return genesis.IterateSlice(accounts), genesis.EncodeAccounts(accounts), nil
}

// GetProtocolVersion returns the protocol version of the network's genesis.
func (s *Spec) GetProtocolVersion() uint32 { return cmp.Or(s.ProtocolVersion, protocol.Version) }

func (s *Spec) buildPastProfile() loadgen.Profile {
	profile := loadgen.DefaultProfile()
	profile.Seed, profile.Rate, profile.Duration = s.Seed, s.PastRate, s.PastLoad
	return profile
}

func (s *Spec) resolveParameters() protocol.Parameters {
	parameters := protocol.DefaultParameters()
	parameters.PartitionCount = s.CountPartitions()
	parameters.CheckpointInterval = cmp.Or(s.CheckpointInterval, parameters.CheckpointInterval)
	parameters.SavepointInterval = cmp.Or(s.SavepointInterval, min(parameters.SavepointInterval, parameters.CheckpointInterval))
	parameters.OperationTTL = cmp.Or(s.OperationTTL, parameters.OperationTTL)
	parameters.OutcomeRetention = cmp.Or(s.OutcomeRetention, parameters.OutcomeRetention)
	parameters.EpochGrace = cmp.Or(s.EpochGrace, parameters.EpochGrace)
	parameters.MaxClockSkew = cmp.Or(s.MaxClockSkew, parameters.MaxClockSkew)
	return parameters
}

func (s *Spec) generateAccounts(ownerSeed netdir.PrivateKey) []genesis.Account {
	accounts := make([]genesis.Account, s.Chains)
	for index := range accounts {
		accounts[index] = genesis.Account{ID: protocol.ChainID(index), Kind: protocol.ChainAccount, Balance: s.InitialBalance}
	}
	var group sync.WaitGroup
	for chunk := range slices.Chunk(accounts, len(accounts)/runtime.GOMAXPROCS(0)+1) {
		group.Go(func() {
			for index := range chunk {
				chunk[index].Owner = netdir.DeriveOwnerKey(ownerSeed, chunk[index].ID).NewSigner().PublicKey()
			}
		})
	}
	group.Wait()
	for _, relay := range s.RelayChains {
		accounts[relay].Kind = protocol.ChainRelay
	}
	accounts[s.HugeChain].RecordBytes = uint64(s.HugeChainBytes)
	genesis.DistributeRecordBytes(accounts, uint64(s.StateBytes), s.Seed)
	return accounts
}
