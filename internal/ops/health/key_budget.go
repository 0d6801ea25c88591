package health

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// maxKeyBudgetShare leaves half an hour to a partition that gets 500 keys per second.
const maxKeyBudgetShare = 0.85

// CheckKeyBudget returns an error if the idempotency keys of partition, which use share of their budget, are near it.
func CheckKeyBudget(partition protocol.PartitionID, share float64) error {
	if share < maxKeyBudgetShare {
		return nil
	}
	return fmt.Errorf("the idempotency keys of partition %d use %.0f%% of their budget, and at 100%% it declines payments with a new key: shorten the keys' lifetime",
		partition, 100*share)
}
