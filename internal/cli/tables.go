package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/table"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// readTable is table.ReadFile with a warning about unknown columns.
func readTable(command *cobra.Command, path string, columns []table.Column, visit func(*table.Row) error) error {
	ignored, err := table.ReadFile(path, columns, visit)
	if len(ignored) > 0 {
		printProgress(command, "Ignoring the columns %q of %s.", ignored, path)
	}
	return err
}

// chainColumns are the columns that "chain open --file" and "genesis --accounts" share.
var chainColumns = []table.Column{
	{Name: "id", Aliases: []string{"chain", "chain_id", "account"}},
	{Name: "owner", Aliases: []string{"owner_key", "key", "public_key"}},
	{Name: "kind", Optional: true},
}

// chainRow is one chain to open.
type chainRow struct {
	line  int
	id    client.ChainID
	owner client.PublicKey
	kind  client.ChainKind
}

// parseChainRow reads chainColumns. lines holds the line of each chain so far.
func parseChainRow(row *table.Row, lines map[client.ChainID]int) (parsed chainRow, err error) {
	parsed = chainRow{line: row.Line, id: client.ChainID(row.ParseUint("id"))}
	owner, err := protocol.ParsePublicKey(row.GetText("owner"))
	if err != nil {
		return parsed, fmt.Errorf("owner: %w", err)
	}
	parsed.owner = owner
	if parsed.kind, err = parseChainKind(row.GetText("kind")); err != nil {
		return parsed, err
	}
	if line, ok := lines[parsed.id]; ok {
		return parsed, fmt.Errorf("chain %d is also on line %d", parsed.id, line)
	}
	lines[parsed.id] = row.Line
	return parsed, client.NewOpenChain(parsed.id, parsed.owner, parsed.kind).Validate()
}

func parseChainKind(name string) (client.ChainKind, error) {
	switch strings.ToLower(name) {
	case "", "account":
		return client.ChainAccount, nil
	case "relay":
		return client.ChainRelay, nil
	default:
		return 0, fmt.Errorf("kind is %.40q, expected account or relay", name)
	}
}
