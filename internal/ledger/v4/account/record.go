package account

import (
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// decideRecord permits a write that does not grow the records, so a chain keeps what it holds.
func (d *Draft) decideRecord(context *Context, operation *protocol.Operation, decision *Decision) (err error) {
	details := d.copyDetails(context.Source)
	key := merkle.ComputeHash(operation.Key)
	if operation.Kind == protocol.OperationDeleteRecord {
		decision.records, err = details.RecordMap.Delete(key[:])
		return err
	}
	decision.records, err = details.RecordMap.Set(key[:], append(codec.AppendBytes(nil, operation.Key), operation.Value...))
	if err == nil && decision.records.Bytes() > max(details.RecordMap.Bytes(), details.Quota.FillDefaults().RecordBytes) {
		decision.Result = protocol.ResultQuotaExceeded
	}
	return err
}
