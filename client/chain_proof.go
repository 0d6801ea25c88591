package client

import (
	"errors"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/ledger/v4/account"
	"github.com/corvane-pay/cairn/internal/ledger/v4/manifest"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
	v4 "github.com/corvane-pay/cairn/internal/protocol/v4"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// This file decodes the parts of a ChainProof that depend on the protocol version.

var errOtherCheckpoint = errors.New("the manifest lists another checkpoint block")

// latestBlock is what a ChainProof shows of the chain's latest block.
type latestBlock struct {
	height          BlockHeight
	batchHeight     BatchHeight
	hash, stateHash Hash
}

func describeLatestBlock(block *protocol.Block, batchHeight BatchHeight) latestBlock {
	return latestBlock{block.Height, batchHeight, block.ComputeHash(), block.StateHash}
}

// decodeState decodes ChainProof.State in the version of header, and returns it with its hash.
func decodeState(id ChainID, encoded []byte, header *protocol.Header) (engine.AccountState, Hash, error) {
	if header.HasVersion(protocol.Version4) {
		state, extension, err := v4.DecodeStateProof(id, encoded)
		return account.DescribeState(&state, &extension, header.Timestamp), state.ComputeHash(id), err
	}
	state, stateHash, err := chain.DecodeState(id, encoded)
	return state.Describe(), stateHash, err
}

// verifyCheckpointBlock checks a checkpoint of versions 1 to 3. Without hasCertificateProof, it returns reportedHeight as its batch.
func verifyCheckpointBlock(id ChainID, proof *cairnv1.ChainProof, root merkle.Ref, reportedHeight BatchHeight) (latestBlock, error) {
	block, err := codec.Decode[protocol.Block](proof.GetCheckpointBlock())
	if err != nil {
		return latestBlock{}, err
	}
	latest := describeLatestBlock(block, reportedHeight)
	if !hasCertificateProof(proof) {
		return latest, nil
	}
	pages, err := codec.Decode[merkle.MapProof](proof.GetManifestProof())
	if err != nil {
		return latestBlock{}, err
	}
	entry, err := protocol.VerifyManifestProof(*pages, root, id)
	if err != nil {
		return latestBlock{}, err
	}
	if entry.BlockHash != latest.hash {
		return latestBlock{}, errOtherCheckpoint
	}
	latest.batchHeight = entry.BatchHeight
	return latest, nil
}

// verifyCheckpointLeaf checks a checkpoint of version 4. Without hasCertificateProof, it only decodes it.
func verifyCheckpointLeaf(id ChainID, proof *cairnv1.ChainProof, root merkle.Ref) (latestBlock, error) {
	checkpoint, err := v4.DecodeLeafPreimage(id, proof.GetCheckpointBlock())
	if err != nil {
		return latestBlock{}, err
	}
	if hasCertificateProof(proof) {
		leaf, found, err := manifest.Proof(proof.GetManifestProof()).VerifyChain(root, id)
		if err != nil {
			return latestBlock{}, err
		}
		if !found || leaf != checkpoint.ComputeLeaf() {
			return latestBlock{}, errOtherCheckpoint
		}
	}
	return latestBlock{checkpoint.Height, checkpoint.BatchHeight, checkpoint.BlockHash, checkpoint.StateHash}, nil
}
