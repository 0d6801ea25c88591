package protocol

import (
	"cmp"
	"fmt"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// Generation counts the recoveries that governance has signed.
type Generation uint32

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
	// Generation is that of the previous epoch, or one more if the record has a Cut.
	Generation Generation `json:"generation,omitempty"`
	// Cut is set only in a recovery. It holds each partition's last batch that the recovery keeps.
	Cut []BatchID `json:"cut,omitempty"`
}

// GetRecoveryDelay returns the time after which a recovered owner key takes effect.
func (r *EpochRecord) GetRecoveryDelay() time.Duration {
	return cmp.Or(r.RecoveryDelay, DefaultRecoveryDelay)
}

// BatchID identifies one batch of a partition. A height alone does not, because a recovery can reuse it.
type BatchID struct {
	Height BatchHeight `json:"height"`
	Hash   Hash        `json:"hash"`
}

// AppendTo implements codec.Encoder.
func (id *BatchID) AppendTo(buffer []byte) []byte {
	return append(codec.AppendUvarint(buffer, id.Height), id.Hash[:]...)
}

// Decode reads a value written by AppendTo.
func (id *BatchID) Decode(reader *codec.Reader) {
	id.Height = BatchHeight(reader.ReadUvarint())
	reader.ReadFixed(id.Hash[:])
}

func (e *EpochExtension) hasExtension() bool {
	return e.PartitionCount != 0 || !e.ControllerKey.IsZero() || e.RecoveryDelay != 0 || e.Generation != 0 || len(e.Cut) > 0
}

// checkVersion reports an extension that a protocol version does not know.
func (e *EpochExtension) checkVersion(version uint32) error {
	if e.hasExtension() && version < Version4 {
		return fmt.Errorf("a partition count, controller key, recovery delay or generation needs protocol version %d, "+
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
	case len(e.Cut) > 0 && e.Generation == 0:
		return fmt.Errorf("record has a cut of %d partitions and generation 0, expected at least 1", len(e.Cut))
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
	encoded = codec.AppendUvarint(codec.AppendInt64(encoded, e.RecoveryDelay), e.Generation)
	return append(buffer, codec.AppendList(encoded, e.Cut)...)
}

func (e *EpochExtension) decodeExtension(reader *codec.Reader) {
	e.PartitionCount = int(codec.ReadUnsigned[uint16](reader))
	reader.ReadFixed(e.ControllerKey[:])
	e.RecoveryDelay = time.Duration(reader.ReadInt64())
	e.Generation = codec.ReadUnsigned[Generation](reader)
	e.Cut = codec.ReadList[BatchID](reader, MaxPartitions)
	if !e.hasExtension() {
		reader.Failf("epoch record has an empty extension")
	}
}
