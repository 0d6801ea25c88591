package protocol_test

import (
	"encoding/json"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/protocoltest"
)

func TestOperationValidateNamesTheCause(t *testing.T) {
	type operation = protocol.Operation
	for expected, alter := range map[string]func(*operation){
		"not a UUIDv7":      func(o *operation) { o.ID[6] = 0x40 },
		"does not accept":   func(o *operation) { o.Chain = protocol.AdminChain },
		"has 0 legs":        func(o *operation) { o.Legs = nil },
		"has 10001 legs":    func(o *operation) { o.Legs = slices.Repeat(o.Legs, protocol.MaxLegs+1) },
		"amount 0":          func(o *operation) { o.Legs[0].Amount = 0 },
		"exceeds 64 bits":   func(o *operation) { o.Legs = append(o.Legs, protocol.Leg{Amount: math.MaxUint64}) },
		"pays the admin":    func(o *operation) { o.Legs[0].HasVia, o.Legs[0].Via = true, protocol.AdminChain },
		"reference has 257": func(o *operation) { o.Legs[0].Reference = make([]byte, protocol.MaxReferenceBytes+1) },
		"record key has 0":  func(o *operation) { o.Kind = protocol.OperationSetRecord },
		"event has 1025": func(o *operation) {
			o.Kind, o.Value = protocol.OperationPublish, make([]byte, protocol.MaxEventBytes+1)
		},
		"has no subscribers": func(o *operation) { o.Kind, o.Target = protocol.OperationSubscribe, protocol.AdminChain },
		"key is missing":     func(o *operation) { o.Kind = protocol.OperationChangeOwner },
		"account or relay":   func(o *operation) { o.Kind, o.ChainKind = protocol.OperationOpenChain, protocol.ChainAdmin },
		"change is missing":  func(o *operation) { o.Kind, o.Chain = protocol.OperationChangeCommittee, protocol.AdminChain },
		"unknown(99)":        func(o *operation) { o.Kind = 99 },
	} {
		transfer := &operation{ID: sampleID, Kind: protocol.OperationTransfer, Legs: []protocol.Leg{{Amount: 1}}}
		require.NoError(t, transfer.Validate())
		alter(transfer)
		require.ErrorContains(t, transfer.Validate(), expected)
	}
}

func TestGenesisValidateNamesTheCause(t *testing.T) {
	for expected, alter := range map[string]func(*protocol.Genesis){
		"scale is 19":             func(g *protocol.Genesis) { g.Scale = 19 },
		"has epoch 1":             func(g *protocol.Genesis) { g.Committee.Epoch = 1 },
		"launch deadline":         func(g *protocol.Genesis) { g.LaunchDeadline-- },
		"2 manifest roots":        func(g *protocol.Genesis) { g.PartitionCount++ },
		"partition count is 0":    func(g *protocol.Genesis) { g.PartitionCount, g.ManifestRoots = 0, nil },
		"at least 1ms":            func(g *protocol.Genesis) { g.SavepointInterval = 0 },
		"outcome retention":       func(g *protocol.Genesis) { g.OutcomeRetention = g.OperationTTL },
		"currency has 0":          func(g *protocol.Genesis) { g.Currency = "" },
		"0 members":               func(g *protocol.Genesis) { g.Committee.Members = nil },
		"repeats the name or key": func(g *protocol.Genesis) { g.Committee.Members[1].Key = g.Committee.Members[0].Key },
		"threshold is 4":          func(g *protocol.Genesis) { g.Committee.GovernanceThreshold = 4 },
		"zero or repeated":        func(g *protocol.Genesis) { g.Committee.GovernanceKeys[1] = g.Committee.GovernanceKeys[0] },
		"registrar key":           func(g *protocol.Genesis) { g.Committee.RegistrarKey = protocol.PublicKey{} },
	} {
		genesis := protocoltest.NewCommittee(4, 2).Genesis
		require.NoError(t, genesis.Validate())
		alter(genesis)
		require.ErrorContains(t, genesis.Validate(), expected)
	}
}

func TestValuesRoundTripThroughJSON(t *testing.T) {
	type document struct {
		Genesis   *protocol.Genesis
		ID        protocol.OperationID
		Signature protocol.Signature
	}
	original := document{protocoltest.NewCommittee(4, 1).Genesis, sampleID, protocol.Signature{63: 1}}
	original.Genesis.Supply, original.Genesis.ManifestRoots[0] = math.MaxUint64, sampleRef
	encoded, err := json.Marshal(original)
	require.NoError(t, err)
	var decoded document
	require.NoError(t, json.Unmarshal(encoded, &decoded))
	require.Equal(t, original, decoded)
	require.ErrorContains(t, new(protocol.PublicKey).UnmarshalText([]byte("abcd")), "expected 64 hexadecimal digits")
}

func TestOperationIDEmbedsItsTimestamp(t *testing.T) {
	id := protocol.NewOperationID(protocoltest.GenesisTime.Time())
	require.True(t, id.IsValid())
	require.Equal(t, protocoltest.GenesisTime, id.Timestamp())
}

func TestTimestampDifferenceSaturates(t *testing.T) {
	require.Equal(t, time.Duration(math.MaxInt64), protocoltest.GenesisTime.Sub(math.MinInt64))
	require.Equal(t, time.Duration(math.MinInt64), protocoltest.GenesisTime.Sub(math.MaxInt64))
	require.Equal(t, -time.Second, protocol.Timestamp(500).Sub(1500))
}

func TestPartitionOfSpreadsStridedIDs(t *testing.T) {
	const chainsPerPartition = 4000
	parameters := protocol.Parameters{PartitionCount: 32}
	for _, stride := range []protocol.ChainID{1, 32, 1000, 1 << 32} {
		counts := make([]int, parameters.PartitionCount)
		for index := range protocol.ChainID(chainsPerPartition * parameters.PartitionCount) {
			counts[parameters.PartitionOf(index*stride)]++
		}
		require.InEpsilon(t, chainsPerPartition, slices.Max(counts), 0.1, "stride %d", stride)
	}
}
