package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// governanceFlags holds the flags that name governance, registrar and controller keys. Flags with
// keys are parsed when the command runs, because pflag's errors quote the value, which may be a private key.
type governanceFlags struct {
	keyLists      []string
	registrarKey  string
	controllerKey string
}

// noControllerKey is the value of --controller-key for a network without a controller.
const noControllerKey = "none"

const recoveryDelayUsage = "time in which an owner can cancel the recovery of its chain (48h unless it is set)"

func addGovernanceFlags(command *cobra.Command, threshold *int, recoveryDelay *time.Duration) *governanceFlags {
	values, flags := &governanceFlags{}, command.Flags()
	flags.StringArrayVar(&values.keyLists, "governance-keys", nil, "the public `keys`, as keygen prints them and separated by commas, that authorize committee changes")
	flags.IntVar(threshold, "governance-threshold", 0, "how many governance keys must sign")
	flags.StringVar(&values.registrarKey, "registrar-key", "", "the public `key`, as keygen prints it, that opens chains")
	flags.StringVar(&values.controllerKey, "controller-key", "",
		"the public `key`, as keygen prints it, that freezes, recovers and closes chains, or "+noControllerKey)
	flags.DurationVar(recoveryDelay, "recovery-delay", 0, recoveryDelayUsage)
	return values
}

// parseKeys stores the given keys in its arguments, and returns them with their proofs.
func (f *governanceFlags) parseKeys(command *cobra.Command, governanceKeys *[]protocol.PublicKey, registrarKey, controllerKey *protocol.PublicKey,
) ([]protocol.ProvenKey, error) {
	var proofs []protocol.ProvenKey
	for _, list := range f.keyLists {
		for text := range strings.SplitSeq(list, ",") {
			proven, err := protocol.ParseProvenKey(text)
			if err != nil {
				return nil, fmt.Errorf("key %d of --governance-keys: %w", len(proofs)+1, err)
			}
			*governanceKeys, proofs = append(*governanceKeys, proven.Key), append(proofs, proven)
		}
	}
	if command.Flags().Changed("registrar-key") {
		proven, err := protocol.ParseProvenKey(f.registrarKey)
		if err != nil {
			return nil, fmt.Errorf("--registrar-key: %w", err)
		}
		*registrarKey, proofs = proven.Key, append(proofs, proven)
	}
	if command.Flags().Changed("controller-key") && f.controllerKey != noControllerKey {
		proven, err := protocol.ParseProvenKey(f.controllerKey)
		if err != nil {
			return nil, fmt.Errorf("--controller-key: %w", err)
		}
		*controllerKey, proofs = proven.Key, append(proofs, proven)
	}
	return slices.DeleteFunc(proofs, func(proven protocol.ProvenKey) bool { return !proven.HasValidProof() }), nil
}

// parseMember parses NAME=KEY. KEY needs no prefix if nodes lists it. The private key of a listed node is refused with any prefix.
func parseMember(text string, nodes []netdir.Node) (protocol.Member, error) {
	name, keyText, found := strings.Cut(text, "=")
	if !found {
		return protocol.Member{}, errors.New("expected NAME=PUBLIC_KEY")
	}
	isListed := func(key protocol.PublicKey) bool {
		return slices.ContainsFunc(nodes, func(node netdir.Node) bool { return node.Key == key })
	}
	key, err := protocol.ParsePublicKey(keyText)
	switch {
	case isListed(protocol.NewSigner(key).PublicKey()):
		err = protocol.ErrPrivateKey
	case errors.Is(err, protocol.ErrAmbiguousKey) && isListed(key):
		err = nil
	}
	return protocol.Member{Name: strings.TrimSpace(name), Key: key}, err
}
