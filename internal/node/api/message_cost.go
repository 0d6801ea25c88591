package api

import (
	"bytes"
	"context"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// Estimates of the memory that a message occupies. Its size alone says little: two
// bytes on the wire can be a nested message of a hundred.
const (
	// decodedBytesPerByte covers a growing buffer and the decoded copy of its strings.
	decodedBytesPerByte = 4
	// An element is a nested message or an entry of a list.
	elementBytes        = 100
	minElementWireBytes = 2
	// itemBytes covers a submission or a credit query with its result, or a watched chain, and legBytes a leg with its lookups.
	itemBytes = 512
	legBytes  = 256
	// responseBytesPerByte covers a response, its encoding, and the blocks that it refers to.
	responseBytesPerByte = 6
	// pageBytes is reserved before a response that can be large is built.
	pageBytes = 512 << 10
)

var errTooManyElements = fmt.Errorf("request has more than the limit of %d nested messages and list entries", maxRequestElements)

// estimateDecodingBytes returns the most memory that decoding a request of wireBytes takes.
func estimateDecodingBytes(wireBytes int64) int64 {
	return wireBytes*decodedBytesPerByte + min(wireBytes/minElementWireBytes, maxRequestElements)*elementBytes
}

// estimateRequestBytes returns the memory that a decoded request occupies until it is
// answered. It refuses a request with too many legs, before its operations are decoded.
func estimateRequestBytes(request any, wireBytes int64) (int64, error) {
	var submissions []*cairnv1.Submission
	queryCount := 0
	switch request := request.(type) {
	case *cairnv1.SubmitRequest:
		submissions = request.Submissions
	case *cairnv1.SubmitStreamRequest:
		submissions, queryCount = request.Submissions, len(request.CreditQueries)
	case *cairnv1.WaitCreditsRequest:
		queryCount = len(request.Queries)
	case *cairnv1.WatchChainsRequest:
		queryCount = len(request.Cursors)
	default:
		return estimateDecodingBytes(wireBytes), nil
	}
	legCount := 0
	for _, entry := range submissions {
		legCount += len(entry.Operation.GetLegs()) + protocol.CountEncodedLegs(entry.EncodedOperation)
	}
	if legCount > maxRequestElements {
		return 0, newRequestError("request has %d legs, more than the limit of %d", legCount, maxRequestElements)
	}
	return wireBytes + int64((len(submissions)+queryCount)*itemBytes+legCount*legBytes), nil
}

// estimatePageBytes returns what to reserve before the response to request is built.
func estimatePageBytes(request any) int64 {
	switch request.(type) {
	case *cairnv1.GetChainsRequest, *cairnv1.ListChainsRequest, *cairnv1.ListRecordsRequest, *cairnv1.ListOutboxRequest,
		*cairnv1.ListQueueRequest, *cairnv1.GetPaymentRequest, *cairnv1.FindBlockRequest:
		return pageBytes
	default:
		return 0
	}
}

func estimateResponseBytes(response any) int64 {
	return int64(proto.Size(response.(proto.Message))) * responseBytesPerByte
}

// estimateBlockBytes returns about the size of the proof of block.
func estimateBlockBytes(block *protocol.Block) int64 {
	const proofBytes, operationBytes, entryBytes = 2 << 10, 128, 48
	size := proofBytes
	for _, messages := range [][]protocol.Message{block.Consumed, block.Outgoing} {
		for index := range messages {
			size += entryBytes + len(messages[index].Data)
		}
	}
	for index := range block.Operations {
		operation := &block.Operations[index].Operation
		size += operationBytes + len(operation.Key) + len(operation.Value)
		for _, leg := range operation.Legs {
			size += entryBytes + len(leg.Reference)
		}
	}
	return int64(size)
}

// reserveResponseBytes charges the unary call of ctx for wireBytes more of its response, before they are built or kept.
func reserveResponseBytes(ctx context.Context, wireBytes int64) error {
	c, isRemote := ctx.Value(callKey{}).(*call)
	if !isRemote {
		return nil
	}
	return c.response.ResizeOrWait(ctx, max(c.blockBytes.Add(wireBytes*responseBytesPerByte), c.pageBytes.Load()), budgetTimeout)
}

// discountResponseBytes undoes reserveResponseBytes for a block that the call no longer holds, from its next charge on.
func discountResponseBytes(ctx context.Context, wireBytes int64) {
	if c, isRemote := ctx.Value(callKey{}).(*call); isRemote {
		c.blockBytes.Add(-wireBytes * responseBytesPerByte)
	}
}

// getBlockBytes returns what reserveResponseBytes has charged to the call of ctx.
func getBlockBytes(ctx context.Context) int64 {
	if c, isRemote := ctx.Value(callKey{}).(*call); isRemote {
		return c.blockBytes.Load()
	}
	return 0
}

// expectGrowingResponse must precede the charges of a call that reserves its response in steps.
func expectGrowingResponse(ctx context.Context) {
	if c, isRemote := ctx.Value(callKey{}).(*call); isRemote {
		c.response.ExpectGrowth(maxUnchargedBytes * responseBytesPerByte / incompleteDivisor)
	}
}

// reserveForwardedBlock bounds the calls that receive a block from another node, whose size is known only afterwards.
func reserveForwardedBlock(ctx context.Context, request any) error {
	expectGrowingResponse(ctx)
	chainRequest, _ := request.(*cairnv1.GetChainRequest)
	_, isBlockRequest := request.(*cairnv1.GetBlockRequest)
	if c, isRemote := ctx.Value(callKey{}).(*call); isRemote && (isBlockRequest || chainRequest.GetOptions().GetIncludeProof()) {
		c.pageBytes.Store(pageBytes)
		return reserveResponseBytes(ctx, 0)
	}
	return nil
}

// binaryCodec is a connect.Codec that counts a request's elements before it allocates any.
type binaryCodec struct{}

func (binaryCodec) Name() string { return "proto" }

func (c binaryCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets connect reuse its buffers.
func (binaryCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
}

func (binaryCodec) Unmarshal(data []byte, message any) error {
	target := message.(proto.Message)
	if len(data) > maxRequestElements && countElements(data, target.ProtoReflect().Descriptor()) > maxRequestElements {
		return wrapParseError(errTooManyElements)
	}
	return wrapParseError(proto.Unmarshal(data, target))
}

// countElements returns an upper bound on the elements in data, up to the first malformed
// field. No request type contains itself, so descriptor bounds the recursion.
func countElements(data []byte, descriptor protoreflect.MessageDescriptor) (count int) {
	for len(data) > 0 && count <= maxRequestElements {
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		switch field := descriptor.Fields().ByNumber(number); {
		case field == nil:
		case field.Message() != nil && wireType == protowire.BytesType:
			_, _, tagSize := protowire.ConsumeTag(data)
			nested, _ := protowire.ConsumeBytes(data[tagSize:])
			count += 1 + countElements(nested, field.Message())
		case field.IsList():
			count += size
		}
		data = data[size:]
	}
	return count
}

// checkJSONElements is the counterpart of countElements. A nested message starts with a
// brace, and a comma precedes each further field or list entry.
func checkJSONElements(data []byte) error {
	const commasPerElement = 4
	if bytes.Count(data, []byte("{")) > maxRequestElements || bytes.Count(data, []byte(",")) > commasPerElement*maxRequestElements {
		return errTooManyElements
	}
	return nil
}
