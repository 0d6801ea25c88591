package nodepool

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/corvane-pay/cairn/internal/protocol"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
)

// An attestation is a node's signature, with its member key, of a question and its answer. It
// covers the caller's nonce, so it cannot be replayed, and holds through any proxy.
const (
	nonceHeader       = "Cairn-Nonce"
	attestationHeader = "Cairn-Attestation"
	// attestationDomain starts with a byte that no hash domain of package protocol uses.
	attestationDomain = "cairn attestation 1"
)

// ResultSummary is the part of a SubmitResult on which honest validators agree.
type ResultSummary struct {
	Status                   cairnv1.Status
	DeclineReason            string
	BlockHeight, BatchHeight uint64
	Reason                   cairnv1.ErrorReason
	IsFinal                  bool
	// LegStatuses has one byte per credit.
	LegStatuses string
	IsIndirect  bool
	FirstID     string
	// Payout is the binary encoding of a SubmitResult that has only that field.
	Payout string
}

// SummarizeResult returns the summary of result.
func SummarizeResult(result *cairnv1.SubmitResult) ResultSummary {
	legStatuses, isIndirect := make([]byte, len(result.Credits)), false
	for leg, credit := range result.Credits {
		legStatuses[leg], isIndirect = byte(credit.Status), isIndirect || credit.Indirect
	}
	var payout []byte
	if len(result.Payout) > 0 {
		payout, _ = proto.MarshalOptions{Deterministic: true}.Marshal(&cairnv1.SubmitResult{Payout: result.Payout}) // A leg has no string that could be invalid.
	}
	return ResultSummary{
		Status: result.Status, DeclineReason: result.DeclineReason, BlockHeight: result.BlockHeight, BatchHeight: result.BatchHeight,
		Reason: result.Error.GetReason(), IsFinal: result.Error.GetEffect() == cairnv1.ErrorEffect_ERROR_EFFECT_FINAL,
		LegStatuses: string(legStatuses), IsIndirect: isIndirect, FirstID: result.FirstId, Payout: string(payout),
	}
}

// BalanceSummary has every field of a Balance, and of its Error only the reason.
type BalanceSummary [7]uint64

// SummarizeBalance returns the summary of balance.
func SummarizeBalance(balance *cairnv1.Balance) BalanceSummary {
	var failure uint64
	if balance.Error != nil {
		failure = 1<<32 | uint64(uint32(balance.Error.Reason))
	}
	return BalanceSummary{balance.Chain, failure, balance.Balance, balance.Height, balance.BatchHeight, balance.Held, uint64(uint32(balance.Status))}
}

// DecodePayout returns the legs in s.Payout.
func (s ResultSummary) DecodePayout() []*cairnv1.Leg {
	var result cairnv1.SubmitResult
	_ = proto.Unmarshal([]byte(s.Payout), &result) // SummarizeResult has encoded it.
	return result.Payout
}

// transcript hashes the fields of a call on which a caller relies without a proof, one line for each item.
type transcript struct{ hash hash.Hash }

func (t transcript) writeLine(format string, values ...any) {
	_, _ = fmt.Fprintf(t.hash, format+"\n", values...)
}

// writeOptionalLine is for the fields of protocol version 4. Without them, a transcript is that of the earlier releases.
func (t transcript) writeOptionalLine(isPresent bool, format string, values ...any) {
	if isPresent {
		t.writeLine(format, values...)
	}
}

// startTranscript returns false for a method without attestations.
func startTranscript(network protocol.Hash, nonce string, request any) (transcript, bool) {
	t := transcript{sha256.New()}
	t.writeLine("%s %x %x", attestationDomain, network[:], nonce)
	writeRead := func(method string, options *cairnv1.ReadOptions, format string, values ...any) {
		t.writeLine("%s %d %d %t", method, options.GetRouting(), options.GetMinBatchHeight(), options.GetAllowStale())
		t.writeLine(format, values...)
	}
	switch request := request.(type) {
	case *cairnv1.SubmitRequest:
		t.writeLine("Submit %d", request.Routing)
		for _, submission := range request.Submissions {
			t.writeLine("submission %x %t %d %t", submission.EncodedOperation, submission.Operation != nil, submission.Wait, submission.SkipRecipientCheck)
			t.writeOptionalLine(submission.IncludePayout, "payout")
		}
	case *cairnv1.GetPaymentRequest:
		t.writeLine("GetPayment %d %d %q %d", request.Routing, request.GetSender(), request.Id, request.MinBatchHeights)
	case *cairnv1.GetChainRequest:
		t.writeLine("GetChain %d %d %d", request.Options.GetRouting(), request.Options.GetMinBatchHeight(), request.Chain)
		t.writeLine("stale %t", request.Options.GetAllowStale())
	case *cairnv1.GetChainsRequest:
		t.writeLine("GetChains %d %d %d", request.Options.GetRouting(), request.Options.GetMinBatchHeight(), request.Chains)
		t.writeLine("stale %t", request.Options.GetAllowStale())
	case *cairnv1.GetBalancesRequest: // The response repeats the chains.
		writeRead("GetBalances", request.Options, "%d", request.Partition)
	case *cairnv1.GetRecordRequest:
		writeRead("GetRecord", request.Options, "%d %x", request.Chain, request.Key)
	case *cairnv1.ListRecordsRequest:
		writeRead("ListRecords", request.Options, "%d %d %x", request.Chain, request.Limit, request.PageToken)
	case *cairnv1.ListOutboxRequest:
		writeRead("ListOutbox", request.Options, "%d %d %d %d", request.Chain, request.Limit, request.StartRecipient, request.StartSequence)
	case *cairnv1.ListChainsRequest:
		writeRead("ListChains", request.Options, "%d %d %d", request.Partition, request.Limit, request.StartChain)
		if request.Summarize {
			t.writeLine("summarize")
		}
	case *cairnv1.GetChannelsRequest: // Only the position is attested.
		writeRead("GetChannels", request.Options, "%d", request.Partition)
	case *cairnv1.GetPositionRequest: // The same lines, so that positionFallback keeps the attestation valid.
		writeRead("GetChannels", request.Options, "%d", request.Partition)
	case *cairnv1.GetNetworkRequest:
		t.writeLine("GetNetwork")
	case *cairnv1.StreamStatementRequest:
		t.writeLine("StreamStatement %d %d %d %d %d", request.Routing, request.Chain, request.FromMs, request.ToMs, request.SkipRows)
		t.writeOptionalLine(request.IncludeEvents || len(request.Reference) > 0, "selection %t %x", request.IncludeEvents, request.Reference)
	default:
		return t, false
	}
	return t, true
}

// computeDigest adds the answer, which is err or else response, and returns what the node signs.
func (t transcript) computeDigest(response any, err error) protocol.Hash {
	if err != nil {
		response = cairnv1.ConvertError(err)
	}
	t.writeResponse(response)
	return protocol.Hash(t.hash.Sum(nil))
}

func (t transcript) writeResponse(response any) {
	writeChain := func(chain *cairnv1.Chain) {
		t.writeLine("chain %d %d %q", chain.GetId(), chain.GetHeight(), chain.GetBlockHash())
	}
	switch response := response.(type) {
	case *cairnv1.Error:
		t.writeLine("error %d", response.Reason)
	case *cairnv1.SubmitResponse:
		for _, result := range response.Results {
			s := SummarizeResult(result)
			t.writeLine("result %d %q %d %d %d %t %x %t", s.Status, s.DeclineReason, s.BlockHeight, s.BatchHeight, s.Reason, s.IsFinal, s.LegStatuses, s.IsIndirect)
			t.writeOptionalLine(s.FirstID != "" || s.Payout != "", "effects %q %x", s.FirstID, s.Payout)
		}
	case *cairnv1.GetChainResponse:
		writeChain(response.Chain)
	case *cairnv1.GetChainsResponse:
		for _, proven := range response.Chains {
			writeChain(proven.Chain)
		}
	case *cairnv1.GetBalancesResponse:
		t.writeLine("balances %d %d", response.Position.GetBatchHeight(), len(response.Balances))
		encoded := make([]byte, 0, len(response.Balances)*binary.Size(BalanceSummary{}))
		for _, balance := range response.Balances {
			for _, field := range SummarizeBalance(balance) {
				encoded = binary.BigEndian.AppendUint64(encoded, field)
			}
		}
		t.hash.Write(encoded)
	case *cairnv1.GetRecordResponse:
		t.writeLine("value %x", response.Value)
	case *cairnv1.ListRecordsResponse:
		t.writeLine("next %x", response.NextPageToken)
		for _, record := range response.Records {
			t.writeLine("record %x %x", record.Key, sha256.Sum256(record.Value))
		}
	case *cairnv1.ListOutboxResponse:
		t.writeLine("more %t", response.HasMore)
		for _, entry := range response.Entries {
			m := cmp.Or(entry.Message, &cairnv1.Message{})
			t.writeLine("entry %d %d %d %d %d %d %d %q %d %d %d %t %d %x", entry.BlockHeight, entry.BatchHeight, entry.TimestampMs, m.Sender, m.Recipient,
				m.Sequence, m.Kind, m.OperationId, m.Payer, m.Leg, m.Amount, m.FinalRecipient != nil, m.GetFinalRecipient(), m.Data)
		}
	case *cairnv1.ListChainsResponse:
		t.writeLine("next %t %d", response.NextChain != nil, response.GetNextChain())
		if s := response.Summaries; s != nil {
			t.writeLine("summaries %d %d %d %d %x", s.Ids, s.Balances, s.Heights, s.OutboxMessages, s.StateHashes)
		}
		for _, c := range response.Chains {
			writeChain(c)
			t.writeLine("state %d %q %d %d %q %d %d %d %d %d", c.Kind, c.Owner, c.Balance, c.BatchHeight, c.StateHash, c.CheckpointHeight,
				c.OutboxMessages, c.Subscribers, c.SubscriptionPolicy, c.ApprovedSubscribers)
			t.writeLine("quota %d %d %d", c.Quota.GetRecordBytes(), c.Quota.GetUnpaidBytesPerHour(), c.Quota.GetPlaceholdersPerHour())
			t.writeAccountRules(c)
		}
	case *cairnv1.GetChannelsResponse:
		t.writeLine("position %d", response.Position.GetBatchHeight())
	case *cairnv1.GetPositionResponse:
		t.writeLine("position %d", response.Position.GetBatchHeight())
	case *cairnv1.GetNetworkResponse:
		for _, node := range response.Nodes {
			t.writeLine("node %q %t", node.Key, node.Archive)
		}
	case *cairnv1.StreamStatementResponse:
		if period := response.Period; period != nil {
			t.writeLine("period %d %d", period.ToMs, period.OpeningBalance)
		}
		for _, row := range response.Rows {
			t.writeLine("row %d %d %d %d %t %d %d %d %q %d %x", row.TimestampMs, row.BlockHeight, row.Kind, row.Counterparty,
				row.Via != nil, row.GetVia(), row.Amount, row.Balance, row.OperationId, row.Leg, row.Reference)
			t.writeOptionalLine(row.RelatedId != "", "related %q", row.RelatedId)
		}
	}
}

func (t transcript) writeAccountRules(c *cairnv1.Chain) {
	t.writeOptionalLine(c.Status != 0 || c.Held != 0 || c.RecoveredOwner != "" || c.RecoveryTimeMs != 0 || c.Quota.GetLiveKeys()|c.Quota.GetHoldBytes() != 0,
		"rules %d %d %q %d %d %d", c.Status, c.Held, c.RecoveredOwner, c.RecoveryTimeMs, c.Quota.GetLiveKeys(), c.Quota.GetHoldBytes())
	for _, hold := range c.Holds {
		t.writeLine("hold %q %d %q", hold.Id, hold.DeadlineMs, hold.Resolver)
		for _, leg := range hold.Legs {
			t.writeLine("leg %d %d %t %d %x", leg.Recipient, leg.Amount, leg.Via != nil, leg.GetVia(), leg.Reference)
		}
	}
}

// HashAnswer returns a hash of the fields that an attestation covers, of err or else of response.
func HashAnswer(response any, err error) protocol.Hash {
	return transcript{sha256.New()}.computeDigest(response, err)
}

func newUnaryAttester(network protocol.Hash, signer protocol.Signer) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			nonce := request.Header().Get(nonceHeader)
			if nonce == "" {
				return next(ctx, request)
			}
			recorded, ok := startTranscript(network, nonce, request.Any()) // The handler modifies the request.
			response, err := next(ctx, request)
			var answer any
			var header http.Header
			if status, isStatus := errors.AsType[*connect.Error](err); isStatus {
				header = status.Meta()
			} else if err == nil {
				answer, header = response.Any(), response.Header()
			}
			if ok && header != nil {
				signature := signer.Sign(recorded.computeDigest(answer, err))
				header.Set(attestationHeader, hex.EncodeToString(signature[:]))
			}
			return response, err
		}
	}
}

// Attestation is the unchecked signature of one answer.
type Attestation struct {
	digest    protocol.Hash
	signature []byte
}

// IsSignedBy reports whether key has attested the answer.
func (a Attestation) IsSignedBy(key protocol.PublicKey) bool {
	return len(a.signature) == len(protocol.Signature{}) && protocol.Ed25519.Verify(key, a.digest, protocol.Signature(a.signature))
}

// CallAttested sends request to endpoint with method, and returns the answer with its attestation.
func CallAttested[Request, Response any](ctx context.Context, network protocol.Hash, endpoint *Endpoint, request *Request,
	method func(cairnv1.CairnServiceClient, context.Context, *Request) (*Response, error),
) (response *Response, attestation Attestation, err error) {
	nonce := rand.Text()
	ctx, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set(nonceHeader, nonce)
	response, err = method(endpoint.Service, ctx, request)
	header := call.ResponseHeader()
	if status, isStatus := errors.AsType[*connect.Error](err); isStatus {
		header = status.Meta()
	}
	signature, _ := hex.DecodeString(header.Get(attestationHeader)) // A malformed one has the wrong length.
	if recorded, ok := startTranscript(network, nonce, request); ok {
		attestation = Attestation{recorded.computeDigest(response, err), signature}
	}
	return response, attestation, err
}
