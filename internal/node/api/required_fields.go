package api

import (
	"encoding/json"
	"fmt"
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// 0 is a valid chain ID and partition, so a request that omits either would be answered for another
// one than its caller means. JSON shows the omission, and checkRequiredFields refuses it. In the binary
// encoding, a field that is not declared optional is omitted whenever it is 0. Such a request is
// answered for 0, but replaceFinalError withholds the answer that would permit a second payment.

// requiredFields maps each field that selects a chain or a partition to the field that makes it
// required, or to "" if it always is. GetBalances, GetChains and GetChannels compare their partition with the chains.
var requiredFields = map[protoreflect.FullName]protoreflect.Name{
	"cairn.v1.ChainCursor.chain":                    "",
	"cairn.v1.ChannelQuery.chain":                   "",
	"cairn.v1.ChannelQuery.payer":                   "operation_id",
	"cairn.v1.CheckpointChainRequest.chain":         "",
	"cairn.v1.CheckpointPartitionRequest.partition": "",
	"cairn.v1.CreditQuery.payer":                    "",
	"cairn.v1.CreditQuery.recipient":                "",
	"cairn.v1.FindBlockRequest.chain":               "",
	"cairn.v1.FindBlockRequest.sender":              "sequence",
	"cairn.v1.GetBlockRequest.chain":                "",
	"cairn.v1.GetChainRequest.chain":                "",
	"cairn.v1.GetPaymentRequest.sender":             "",
	"cairn.v1.GetPositionRequest.partition":         "",
	"cairn.v1.GetRecordRequest.chain":               "",
	"cairn.v1.GetRecoveryLogRequest.partition":      "",
	"cairn.v1.Leg.recipient":                        "",
	"cairn.v1.LegSelector.payer":                    "",
	"cairn.v1.ListChainsRequest.partition":          "",
	"cairn.v1.ListOutboxRequest.chain":              "",
	"cairn.v1.ListQueueRequest.partition":           "",
	"cairn.v1.ListRecordsRequest.chain":             "",
	"cairn.v1.Operation.chain":                      "",
	"cairn.v1.StreamBatchesRequest.partition":       "",
	"cairn.v1.StreamStatementRequest.chain":         "",
	"cairn.v1.WatchChainRequest.chain":              "",
	"cairn.v1.WatchChainsRequest.partition":         "",
}

// checkRequiredFields returns an error if data, the JSON from which message was parsed, omits one of requiredFields.
func checkRequiredFields(message protoreflect.Message, data []byte) error {
	if !hasZeroRequiredField(message) {
		return nil // Most requests need no second parse.
	}
	var members map[string]json.RawMessage
	if err := json.Unmarshal(data, &members); err != nil {
		return err
	}
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		value, isPresent := members[field.JSONName()]
		if !isPresent {
			value, isPresent = members[field.TextName()]
		}
		if isRequired(message, field) && (!isPresent || string(value) == "null") {
			return fmt.Errorf("%s is required in %s, also if it is 0", field.Name(), message.Descriptor().Name())
		}
		nested := listNestedMessages(message, field)
		elements := []json.RawMessage{value}
		if field.IsList() && len(nested) > 0 {
			elements = nil
			if err := json.Unmarshal(value, &elements); err != nil {
				return err
			}
		}
		for elementIndex, element := range nested {
			if err := checkRequiredFields(element, elements[elementIndex]); err != nil {
				return err
			}
		}
	}
	return nil
}

// hasZeroRequiredField reports whether a required field of message, or of a message in it, is 0 or omitted.
func hasZeroRequiredField(message protoreflect.Message) bool {
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if !message.Has(field) && isRequired(message, field) {
			return true
		}
		if slices.ContainsFunc(listNestedMessages(message, field), hasZeroRequiredField) {
			return true
		}
	}
	return false
}

func isRequired(message protoreflect.Message, field protoreflect.FieldDescriptor) bool {
	condition, isListed := requiredFields[field.FullName()]
	return isListed && (condition == "" || message.Has(message.Descriptor().Fields().ByName(condition)))
}

// listNestedMessages returns the messages in one field of message. No request has a map.
func listNestedMessages(message protoreflect.Message, field protoreflect.FieldDescriptor) []protoreflect.Message {
	if field.Message() == nil || !message.Has(field) {
		return nil
	}
	if !field.IsList() {
		return []protoreflect.Message{message.Get(field).Message()}
	}
	list := message.Get(field).List()
	nested := make([]protoreflect.Message, list.Len())
	for index := range nested {
		nested[index] = list.Get(index).Message()
	}
	return nested
}

// replaceFinalError returns err, unless that is final: it then returns the refusal of a request without omittedField.
func replaceFinalError(err error, omittedField string) error {
	if convertError(err).GetEffect() != cairnv1.ErrorEffect_ERROR_EFFECT_FINAL {
		return err
	}
	return newRequestError("%s is required, also if it is 0; a client that omits 0 must be generated again from payment.proto", omittedField)
}
