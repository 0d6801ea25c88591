package clientapi

import (
	"path/filepath"
	"testing"
)

func TestCommandsReplaceOnlyTheirOwnKindOfFile(t *testing.T) {
	n := startNetwork(t, nil)
	id := n.requireReport("pay --from 1 --to 2 --amount 1", 0, `{}`)["id"].(string)
	lines := []string{
		"statement 1 --output ", "audit --balances ", "receipt --from 1 --id " + id + " --output ",
		"committee show --output ", "committee propose --remove validator-0 --output ",
		"load --trace " + writeFile(t, "offset_ms,from,to,amount\n0,1,2,5\n") + " --history ",
		"lost-disk propose --validator validator-0 --output ",
	}
	for index, line := range lines {
		path := filepath.Join(t.TempDir(), "output")
		n.requireReport(line+path, 0, `{}`)
		n.requireReport(line+path, 0, `{}`)
		n.requireFailure(lines[(index+1)%len(lines)]+path, "exists and is not")
	}
}
