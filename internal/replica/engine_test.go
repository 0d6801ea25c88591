package replica

import (
	v3 "github.com/corvane-pay/cairn/internal/engine/v3"
	"github.com/corvane-pay/cairn/internal/ledger"
)

// getLedger returns the open ledger of a node that runs protocol version 1, 2 or 3.
func (n *testNode) getLedger() *ledger.Ledger { return n.ledger.(*v3.Executor).Ledger }
