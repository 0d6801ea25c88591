package protocol

import (
	"cmp"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// DefaultRecoveryDelay is the time in which an owner can cancel the replacement of its key.
const DefaultRecoveryDelay = 48 * time.Hour

// EpochExtension holds the fields that Version4 adds to an EpochRecord. Its methods are
// unexported, so that an EpochRecord does not inherit an encoding of only these fields.
type EpochExtension struct {
	// PartitionCount is the number of partitions during the epoch, or 0 for that of genesis.
	PartitionCount int `json:"partition_count,omitempty"`
	// ControllerKey signs freezes, recoveries and closures of chains. If it is zero, there are none.
	ControllerKey PublicKey `json:"controller_key,omitzero"`
	// RecoveryDelay is the time after which a recovered owner key takes effect, or 0 for DefaultRecoveryDelay.
	RecoveryDelay time.Duration `json:"recovery_delay_ns,omitempty"`
}

// GetRecoveryDelay returns the time after which a recovered owner key takes effect.
func (r *EpochRecord) GetRecoveryDelay() time.Duration {
	return cmp.Or(r.RecoveryDelay, DefaultRecoveryDelay)
}

func (e *EpochExtension) hasExtension() bool {
	return e.PartitionCount != 0 || !e.ControllerKey.IsZero() || e.RecoveryDelay != 0
}

// checkVersion reports an extension that a protocol version does not know.
func (e *EpochExtension) checkVersion(version uint32) error {
	if e.hasExtension() && version < Version4 {
		return fmt.Errorf("a partition count, controller key or recovery delay needs protocol version %d, "+
			"but the version is %d", Version4, version)
	}
	return nil
}

func (e *EpochExtension) validateExtension(version uint32) error {
	switch {
	case e.PartitionCount < 0 || e.PartitionCount > MaxPartitions:
		return fmt.Errorf("partition count is %d, expected at most %d", e.PartitionCount, MaxPartitions)
	case e.RecoveryDelay != 0 && e.RecoveryDelay < time.Millisecond:
		return fmt.Errorf("recovery delay is %s, expected at least 1ms", e.RecoveryDelay)
	}
	if !e.ControllerKey.IsZero() {
		if err := e.ControllerKey.Validate(); err != nil {
			return fmt.Errorf("controller %w", err)
		}
	}
	return e.checkVersion(version)
}

// appendExtension encodes into a new slice, so that buffer can stay on its caller's stack.
func (e *EpochExtension) appendExtension(buffer []byte) []byte {
	encoded := append(codec.AppendCount(nil, e.PartitionCount), e.ControllerKey[:]...)
	return append(buffer, codec.AppendInt64(encoded, e.RecoveryDelay)...)
}

func (e *EpochExtension) decodeExtension(reader *codec.Reader) {
	e.PartitionCount = int(codec.ReadUnsigned[uint16](reader))
	reader.ReadFixed(e.ControllerKey[:])
	e.RecoveryDelay = time.Duration(reader.ReadInt64())
	if !e.hasExtension() {
		reader.Failf("epoch record has an empty extension")
	}
}
