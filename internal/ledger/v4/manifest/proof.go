package manifest

import (
	"fmt"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// Proof is the concatenated hash inputs, in pre-order, of the nodes that a verifier must visit.
type Proof []byte

// ProveRange returns the proof of which leaves t has in chains, and that it has no others there.
func (t *Tree) ProveRange(chains Range) Proof { return t.proveNodes(selectRange(chains)) }

// ProveChain returns the proof of the leaf of chain, or of its absence.
func (t *Tree) ProveChain(chain protocol.ChainID) Proof { return t.ProveRange(Range{chain, chain}) }

func (t *Tree) proveNodes(isSelected nodeSelector) (proof Proof) {
	t.visitNodes(t.top.getChild(0), AllChains, isSelected, func(node subtree) bool {
		if node.isBranch() {
			proof = append(proof, t.nodes.getBranch(node.index).branchEncoding[:]...)
		} else {
			proof = append(append(proof, tagBucket), t.nodes.getBucket(node)...)
		}
		return true
	})
	return proof
}

// VerifyRange returns, in ascending order, all leaves in chains of the manifest with the given root.
// The error wraps merkle.ErrInvalidProof.
func (p Proof) VerifyRange(root merkle.Ref, chains Range) ([]Leaf, error) {
	var leaves []Leaf
	verifier := proofVerifier{isSelected: selectRange(chains)}
	verifier.visitBucket = func(encodedLeaves []byte) {
		for encoded := range slices.Chunk(encodedLeaves, LeafBytes) {
			if leaf := DecodeLeaf(encoded); chains.Contains(leaf.Chain) {
				leaves = append(leaves, leaf)
			}
		}
	}
	if err := verifier.verifyProof(p, root); err != nil {
		return nil, err
	}
	return leaves, nil
}

// VerifyChain returns the leaf hash of chain in the manifest with the given root. If found is false and err is
// nil, the manifest has no such chain. The error wraps merkle.ErrInvalidProof.
func (p Proof) VerifyChain(root merkle.Ref, chain protocol.ChainID) (hash merkle.Hash, found bool, err error) {
	leaves, err := p.VerifyRange(root, Range{chain, chain})
	if len(leaves) == 0 {
		return merkle.Hash{}, false, err
	}
	return leaves[0].Hash, true, nil
}

// proofVerifier repeats the traversal of Tree.visitNodes. It interprets a node only once its hash has matched.
type proofVerifier struct {
	reader     *codec.Reader
	isSelected nodeSelector
	// visitBucket is called for each selected bucket, and visitSkipped, if set, for each subtree that is not selected.
	visitBucket  func(encodedLeaves []byte)
	visitSkipped func(chains Range, root merkle.Ref)
}

func (v *proofVerifier) verifyProof(proof Proof, root merkle.Ref) error {
	v.reader = codec.NewReader(proof)
	if root.Count == 0 && !root.Hash.IsZero() {
		v.reader.Failf("the root has hash %s and no leaves", root.Hash)
	}
	v.verifyNode(root, AllChains)
	if err := v.reader.Finish(); err != nil {
		return fmt.Errorf("%w: manifest: %w", merkle.ErrInvalidProof, err)
	}
	return nil
}

func (v *proofVerifier) verifyNode(node merkle.Ref, chains Range) {
	switch {
	case node.Count == 0:
	case !v.isSelected(chains, node.Count):
		if v.visitSkipped != nil {
			v.visitSkipped(chains, node)
		}
	case node.Count <= maxBucketLeaves:
		if encoded := v.readNode(node, tagBucket, 1+int(node.Count)*LeafBytes); encoded != nil {
			v.visitBucket(encoded[1:])
		}
	default:
		if encoded := v.readNode(node, tagBranch, branchBytes); encoded != nil {
			v.verifyChildren((*branchEncoding)(encoded), node.Count)
		}
	}
}

func (v *proofVerifier) verifyChildren(parent *branchEncoding, expectedCount uint64) {
	if count := parent.sumCounts(); uint64(count) != expectedCount {
		v.reader.Failf("a branch has %d leaves, expected %d", count, expectedCount)
	}
	for digit := range arity {
		v.verifyNode(parent.getRef(digit), parent.getChildRange(digit))
	}
}

// readNode returns the next size bytes of the proof if they are the hash input of node, and otherwise nil.
func (v *proofVerifier) readNode(node merkle.Ref, tag byte, size int) []byte {
	encoded := v.reader.ReadRaw(size)
	if encoded == nil || encoded[0] != tag || merkle.ComputeHash(encoded) != node.Hash {
		v.reader.Failf("a node does not have tag %#x and hash %s", tag, node.Hash)
		return nil
	}
	return encoded
}
